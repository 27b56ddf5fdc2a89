# Two images

## The problem

A cut needs every shard. A host that died with no mirrors, or whose packets took 5 ms longer, stopped the
recovery point of all 400 databases until an operator ran `detach`. At the peak no shard is mirrored, so that was
the usual case. A detach also let the other half of a database that spans hosts move on, and left no image of it.

## Where the old content lives

Only the third option was built. The others fell by reasoning.

| Option | Verdict |
|---|---|
| Leave the volumes at the whole cut, and stage the partial cuts | Staging folds across cuts, so half a cycle would replace a page of a committed partial cut. A second kind of staging would also be needed for each host left behind. |
| Pin the whole cut as a point of the history | The history is off by default, gives way when the disk is short, and is one chain for all volumes. Making it hold would have changed each of those rules. |
| One layer for each cut that must be kept, in the history's format | Chosen. A layer stands by itself, so any can be dropped, and one for a parted database saves only that database's volumes. |

A layer is an observer of the applier that begins at the cut. A job at the cut, as the history uses, would not do:
once the floor has risen, staging has begun there before any record names the cut.

## Who decides

The source only stops waiting: after 2 s it numbers cuts without the shard. That is always safe, and needs no etcd.
The standby alone leaves a shard behind, in the same swap as the first partial commit.

My first rule was that a member lacks a cut which all others hold, for 5 s. A link that fails in mid-cycle meets
that rule, and so does a large backlog on one shard. The rule now needs the others to go on receiving cuts, and
counts the batches of a backlog as progress.

Which cut a database is whole at cannot be worked out from when each shard was left. If its log's host is left at
100, its data's host at 500, and the first returns, it is still at 100. So the record lists volumes by cut.

## A host on a slow network

It vouches only for a patient cut, every 15 s, and its copy gets that cut a few milliseconds after the others. By
then they have committed it. So the source makes no partial cut for 200 ms after a patient one, and a shard that is
left behind may join a cut that is already committed. For 30 s after that it is left again after 0.3 s, not 5.

In the simulator, with a write every 0.5 ms on that host, the newest lag stays under 1 s and the whole under 16 s.
With stalls of its disk in the model, it was lucky about once a second and was never left behind: one image, with a
lag of 1.1 to 2.0 s. I left that as it is, since it beats a whole image that is 15 s old.

A slow leader would make every other host a laggard. It used to resign only over 15 ms, lest the lead go round a
site that is slow throughout. It now resigns from twice the hold limit, unless it was as far from the leader before.

## What the sweep and the older tests found

| Fault | Mend |
|---|---|
| A volume added after the whole cut kept its later content, and brought it along when it was added again. | It goes back too. |
| A removed host that was left behind held the whole image for ever. | A removal gives it up, as a detach does. |
| A restore waited for ever, since it took a partner's moving cut for the progress of a takeover. | Only lost shards count. |
| A restore needed both standby copies once the host was left behind, since neither was in step. | One with the whole image will do. |
| With every other shard removed, one left behind became a member of a cut that it lacked, and the whole image went. | It joins only with a commit. |
| A starved host that had once been left behind never returned: each of its cuts came after the commit had passed it. | Commits wait 3 s for a shard that ships, every 20 s. |
| The audit: a block rotted in one copy before its layer saved it. Promoting that copy then put the mark over the other's good block. | A promotion prefers the copy whose layers have no mark. With a mark in each, one block is still lost. |

After the first four, seeds 1001 to 1500 with `--with leave-behind` passed: 79,060 cuts and 914 promotions.

A failback after the newest image first listed changes from the earliest cut of a shard. An old source that had lost
what a stand-in shipped would pass that test of its history, and the sites would differ. Such a shard is now compared
by checksums.

## On real processes

`experiments/images/sick_machines.py` plays each fault. [The manual](../measurements/figures-of-earlier-builds.md#losing-a-machine) has twelve rows from a
quiet machine, at eba939b. The starved leader was left behind there, and its newest lag reached 6.3 s. My guess is that it needs
seconds to join the new leader's cuts.

All runs below shared 32 cores with compilers and other labs, so their times are not fair figures. The other six rows ran
once each, on five hosts at 3,000 writes a second:

| Fault | Highest lag |
|---|---|
| A standby's disk is slow; it is full | 0.44 s; 0.27 s |
| A standby node returns in an outage, and its partner dies | That of the outage, and promotable throughout |
| A mirrored host dies 4 s into an outage | The whole image went on 0.8 s after the link |
| It dies just after a neighbour restarted | 0.56 s |
| The leader's packets take 5 ms more | 1.6 s, with nobody left behind |

A host was kept dead for ten minutes, and a second for the last five, of four with no mirrors (`unmirrored-die --hosts 4
--seconds 600`; three standby nodes; volumes that fit in memory). Both then returned, and a failover lost nothing.

| Load | Newest lag: highest; median | Kept, at each 150 s | The standby nodes' own memory, at the start and each 150 s |
|---|---|---|---|
| 1,500 writes/s, on empty volumes of 64 MiB | 5.35 s; 0.07 s | 3, 8, 9, 44 MB | 46, 140, 153, 160, 163 MB |
| 3,000 writes/s, on volumes of 32 MiB, after a minute of it | 15.5 s; 0.07 s | 416, 416, 551, 551 MB | 294, 468, 481, 487, 490 MB |

The load average reached 280 in the second run: writes on sound hosts took up to 26 s, and the status was not always
promotable. Old content that is a hole costs next to nothing, hence the first run's low figures. The bound is each copy's volumes, once for
the whole image and once more for a database that parts later.

The starved source is not mended. By my reading it takes more writes than it can ship, and makes just enough progress
to be neither taken over nor left behind. In the simulator, a host whose background jobs take 150 ms shows the same:
the lag of the one image grew to 8.2 s in 10 s. Holding its writes until it has shipped would bound the lag, but a test of
starvation that is wrong on a busy machine would then hold writes on sound hosts.
