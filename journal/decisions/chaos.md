# Chaos on real processes

## The problem

The simulator runs the protocol, but not TCP, etcd, the file system, process start-up or the command
line. The promises have to hold through those too.

## Choices

- **Short rounds in small labs.** Journals of 1 MiB and a 5 MB/s link overflow within a second, so a
  10 to 30 s round reaches states that take minutes at full size. Each round ends in a failover.
- **Two acts.** If every fault healed before the disaster, the image would always be recent and the
  lag audit would prove little. If none did, recovery would go untested. So one act heals and must
  catch up, and the disaster strikes amid the next.
- **The status's word is tested with the faults still open.** Healing first would have hidden two of
  the bugs below.
- **A tmpfs for each node,** filled by one large file. A shared disk cannot be filled for one node.
- **Faults aim at each other.** A third of them begin within 200 ms of another's start or end, where
  the rare states are. The first 112 rounds had independent times.

## What it found

Seeds are those of the day. Each new kind of fault changed what they mean.

| Seed | Symptom | Cause | Cure |
|---|---|---|---|
| 14, and 4 more in 100 | The status said promotable, and `promote` failed | A new backlog had to write its log, on a full disk | The first checkpoint waits for the log instead |
| 2021, and 4 more in 56 | The same, again | The memo for a failback was written at that same step | It may be left out; a failback then compares by checksums |
| 102 | A lag of 68 ms was reported when the promoted image was 90 ms old | The node was killed before it stored a commit that etcd had. etcd was then gone, and `--without-etcd` took the stored cut | Promote the newest cut that every shard holds |
| 85 | Catching up took 13.5 s; 49 MB were shipped for 24 MB written | The target closed the channel every 3 s on a saturated link. We took it that TCP had backed off one stripe, without a packet trace | Silence means all stripes. Three runs then took 3.2 to 4.6 s |
| 2007 | The promoted image lacked 97 kB, ending in mid-sector | The source shipped to one copy, then the other, then the first. The second took the front of a cycle by reference. The first, waking from a pause, took old batches from its socket, so its count was the higher and it passed as having everything | A change of copy is always a rewind |
| 1113 | Write order was broken in the promoted image | See below | None is possible while a shard is alone |

Seed 2007 was diagnosed from the disks and the code, and not reproduced on demand.

A wrong guess: seed 75's 13.5 s to catch up looked like a stall. It was one 20 MB cycle crossing a
5 MB/s link under load.

## Seed 1113: a disk that is half a second old

A source node came back with a copy of its disk from 0.5 s before, while the link was congested.
Neither etcd, which hears once a second, nor the standby had seen the lost writes. The node served
and vouched again, and a cut with other hosts' dependent writes was committed. There were no mirrors
yet.

No node held anything that tells this from a crash at the moment of the copy. Only a second machine
in the path of each write can, and that is what a mirror is. So the fault asked for the impossible,
and was replaced (`src/lab/old_disk.cc`):

| The shard is | The old disk is |
|---|---|
| Mirrored, and its site is spared other faults meanwhile | Of any age, from 10 ms |
| Otherwise | Kept until etcd has been written twice, since the first write may carry an earlier position. If that takes over 5 s, the node is only restarted |

A target's disk may still be of any age. `docs/disks.md` states the limit.

## Campaigns

On a 32-core machine with a load average of 30 to 150 from other work, 3 or 4 labs at a time, on
tmpfs. The product changed between the rows.

| Seeds | The product had | Failovers passed | Failbacks | Rightly refused | Failed |
|---|---|---|---|---|---|
| 1 to 112 | One copy, no mirrors | 100 | | 6 | 6 |
| 1000 to 1149 | The first cures | 138 | | 11 | 1 |
| 2000 to 2071 | Two copies, rejoin, switchover | 63 | 33 | 3 | 6 |
| From 3000 and from 4000 | Mirrors, drills, every cure | 65 | 27 | 3 | 0 |
| From 5000 and from 6000 | Verify as well | 85 | 34 | 10 | 0 |

That is 451 failovers, of which 150 came after the last cure.

## On the finished features

| Seeds | Build, and how it ran | Failovers passed | Failed |
|---|---|---|---|
| From 10000, stopped early | `e6dafb5`; 12 labs in one process, beside the audit | About 135 | 67 |
| 10000 to 10299 | `2eb27f6`; 10 processes of one lab each | 274 | 2 |
| 10300 to 10347 | `3ee05cb`; 4 processes | 45 | 2 |

In the first row, 66 rounds had writes that took over a second, and the failed labs' files then filled
the machine's memory. Four of those seeds passed when run apart, and no stall came back in the later
rows. The guess is that twelve loads in one process share one scheduling group and starve; it was not
confirmed. The other failure, seed 10146, was a real difference between the sites. It passed after the
fix for the audit's seeds 1 and 6, which fits it.

The four later failures (10080, 10130, 10319, 10328) are alike: verify ran while a second copy was not in
step, and said that it had not compared everything.

## The second copy was only slow

Seed 10080 failed again at the first try. The copy's node had started 0.3 s before verify, and was in
step 0.8 s later. "Caught up" had rightly been true, since one good copy makes a site promotable. The
status names a shard's only good copy under `exposures`, not `problems`; it was not sampled in that
moment. Verify now waits for such a copy. Every round also requires that every copy comes in step, so
a stuck one would show in rounds without verify too. None has.

## One process for each round

The lab gives each node a session, and this kernel shares the cores between sessions first. So all
the loads of one process got one share, with whatever else their shell ran. Seeds 10000 to 10011,
twelve at once, at a load average of 115 to 130, one run each: in one process, a round failed with a
median write of 132 ms; apart, none failed. That fits the guess above.

## Reload, detach, restore and salvage

The new steps draw their dice last, so old seeds keep their faults.

| Seeds | Build | Failovers passed | Failbacks | Rightly refused | Failed |
|---|---|---|---|---|---|
| 20000 to 20023 | Before the cures below | 17 | 7 | 0 | 7 |
| 20000 to 20104 | With them | 98 | 44 | 6 | 1 |
| 20060 to 20104 | The vote on promotions | 38 | 16 | 6 | 1 |
| From 20094 | The round's wait mended | 49 | 27 | 6 | 0 |
| From 21000 | `d9f170d`: verify leaves out what is not protected | 46 | 25 | 2 | 3 |
| 22000 to 22029 | `0766663` | 29 | 14 | 1 | 0 |

Three labs ran at a time, and rounds that were cut short by hand are not counted. In the last four
rows a lost host had a stand-in 19 times, and was detached 21 times, restored under load 24 times and
restored with `--yes` 21 times. No round found a wrong image.

| Seeds | Symptom | Cause | Cure |
|---|---|---|---|
| 20003 and five more | Writes waited 1.2 to 3.1 s in a reload, with no fault in their site | The node's clean stop waited for a standby that it could not reach | A reload's stop gets 250 ms |
| 20008 | A removal never went through | A standby node had restarted on the new file, and refused the stream whose commit the command awaited | The command does not wait then |
| 20060 | A drill refused a new volume | The round's own fault: it waited for an empty `unprotected_volumes`, but only `problems` names a volume that is newer than the committed cut | It waits for both |
| 20094 | A drill ended by itself, saying that the site was being promoted | The round's wait again: it took the empty lists of a site that had no image yet. So the drill began during a new volume's first copy, whose end reopens the standby's shard | One reading must show all of it. That the drill ends there is a limit, now in the docs |
| 21025, 21044, 21046 | After a detach, verify skipped databases that the standby protected | It also asked the source, which hears later that a shard has joined. That is from the code: both sites agreed 0.7 s later | It asks only the standby. Each seed then passed twice |

## On `934e204`

Seeds 31000 to 31329 ran once each, 14 at a time on tmpfs. For the first eight minutes six rounds of the
audit ran beside them, and the load average was 110 to 170.

| Failovers passed | Failbacks | Rightly refused | Failed |
|---|---|---|---|
| 307 | 139 | 17 | 6 |

No round found a wrong image, read or lag, or a failed write. **In all six failures a write waited over
1 s while its own node reloaded.** Those rounds ended there, without a failover.

| Seed | Longest wait, s | From the node's stop to its start, s | Its shard |
|---|---|---|---|
| 31005 | 1.45 | 0.73 | Was taken over, and sealed 0.64 s after the start |
| 31076 | 1.48 | 0.59 | Was taken over, and sealed 0.84 s after the start |
| 31106 | 1.02 | 0.45 | Was sealed 0.11 s after the start |
| 31138 | 1.38 | 0.36 | A takeover began, and did not end |
| 31184 | 1.36 | 0.42 | Was taken over, and sealed 0.77 s after the start |
| 31189 | 1.08 | 0.42 | Had no mirrors |

All six came while the audit ran, and their median write took 4 to 70 ms, so starved processes are a
likely part of it. They may not be all of it. A reload's stop gets 250 ms, which may leave a shard
unsealed, and `TailRecovery` then waits up to 1 s for the neighbours' answers. Seed 31138 fits that to
within 30 ms. Neither cause was confirmed. The guarantees allow a wait during a reload, and give no bound.

## With reloads in place

A reload now [stops no shard](members.md#in-place-after-all). Each seed ran once, with the same limits.

| Seeds | Build | Failovers passed | Failbacks | Rightly refused | Failed |
|---|---|---|---|---|---|
| The six above | `78536de` | 6 | 5 | 0 | 0 |
| 32000 to 32047 | `78536de` | 47 | 24 | 1 | 0 |
| 32100 to 32115 | `8cef7ba` | 16 | 7 | 0 | 0 |

Of the 64 new rounds, 43 had reloads in their plan. The load average was about 50 to 115 for the first two rows,
less than when the six failed, so these passes alone prove little. The tests in simulated time are
the evidence.

## From `3eb6c64` on

Each seed ran once, on tmpfs, beside simulator sweeps, sanitizers and the audit on 32 cores.

| Seeds | Build | At a time | Load average | Failovers passed | Failbacks | Rightly refused | Failed |
|---|---|---|---|---|---|---|---|
| 33000 to 33339 | `3eb6c64` | 9 | 40 to 180 | 319 | 162 | 20 | 1 |
| 33340 to 33489 | `7221675` | 6 | 40 to 185 | 139 | 73 | 11 | 0 |
| 33490 to 33609 | `2031122` | 8 | 40 to 105 | 114 | 62 | 6 | 0 |
| 33610 to 33669, with nothing beside them | `2031122` | 20 | Not noted | 56 | 23 | 4 | 0 |

No round found a wrong image, read or lag, or a write that failed or waited too long.

**In seed 33018 the status said promotable, and `promote` refused.** `west-1` was paused for 2.5 s, and the
leader, `west-0`, committed up to cut 184 alone. Then `west-0` was paused as `west-1` woke. For the
1.5 s until it took over, `west-1` knew only of cut 174, which it held. The promotion read etcd, and
rightly refused.

Since `7221675`, a standby node whose leader does not answer reads the site record whenever the election
looks at its key. That pace already bounds etcd's load in a large site. Reading etcd for each status
would leave no gap, but every status would then wait for an etcd that is down. So a gap remains: until
the node has noticed the silence and etcd has answered. `Promotion.ACopyThatMissedCommits…` failed before
the cure. The seed was not run again.
