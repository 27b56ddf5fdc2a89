# Changing the members and the volumes

## The problem

Both sites compared a hash of the config's shard names and each shard's volume sizes. So one host
that could not be stood in for stalled every database for good, and any edit of the file stopped
shipping until all nodes had restarted.

## Who decides the members

| Option | Outcome |
|---|---|
| A versioned list at the source, its version in every cut, and the lists shipped ahead | Not built. The target must learn a list while its journals are full of cuts that the lost shard never sent. A new host would also stall commits for its whole first copy. |
| A hash of the members in each cut, which the target checks against the shards that offer it | Not built. The same two stalls. |
| **The target's record names the shards that its committed cut covers** | Chosen. |

Each shard vouches for a cut by itself, so a cut is in write order across any set of shards that
hold it. Safety then needs only one rule, at the target: every member holds the committed cut. The
source's list only says whom to wait for, and a wrong one costs time.

This departs from the first design, in which a shard joins before its first write. A new shard
serves at once, and is called unprotected until a committed cut has it. For the same reason the cut
leader no longer refuses a node with another list of shards, which would have stalled a rolling
change.

Three things followed from reasoning, before any test:

- A newcomer that is always a moment late would never hold the cut being committed. Commits wait for
  one that is within 16 cuts.
- A newcomer's offers must not raise the floor, or it would void the cuts of a group with a backlog.
- Members must travel with their cut when two records are merged after etcd went backwards.

## Databases across shards

Detaching the closure of all shards that share a database takes the whole of a split layout, which is
a ring. Instead the partner volumes go on being replicated, and a promotion withholds every volume of
a database that lacks one. The cost: such a database has no matching old image at the standby.
Keeping one would need a copy of the partner volume at the last cut. That is not built, and `detach`
says so before it acts.

## Sizes

A record of the resize in the journal would be lost when cycles fold or go by reference. A list of
sizes by lsn, sent in the hello, survives both, and the promotion reads it at its cut's lsn.

Two holes were found on paper. A former source can hold uncommitted data beyond the size that was
promoted, so a growth now journals zeroes first. And a partner that is behind could hand over an
older layout, so its layout counts only once it sends data.

## A new volume's first copy

Marking its extents in the chain, as a repair does, holds back the shard's cuts until all has crossed.
So the volume is written over itself through the journal, around the clients' writes. That costs a
second local write of all its data.

## Reloading

Changing the store, the mirrors and the senders in place would touch every subsystem. So at first
(up to `79c0cd0`) a reload replaced the node inside its process, by the stop and start of a rolling
restart, while a thin layer held the clients' requests. The price was a pause.

The first version restarted every node for any change. Later only those that held a changed shard did.
With 20 hosts, 5,000 writes a second and 16 MiB journals in memory, on a shared machine:

| Change | Hosts that paused | Longest write | Highest lag |
|---|---|---|---|
| One volume added, one run | 2 | 105 ms | 0.67 s |
| A setting, two runs | 20 | 150 and 144 ms | 0.76 and 0.78 s |

With three hosts, on a much busier machine, the worst seen were 448 ms and 1.9 s. It was not measured
with large journals on a real disk, where reading them back adds to the pause.

Running one restart straight after another let a watcher miss both copies of a shard and show the
site as not promotable. The command then rested for half a second between them.

### In place, after all

On an overloaded machine that pause [reached 1.5 s](chaos.md#on-934e204). It had no bound: a seal, a
journal's recovery, and several answers from etcd and the neighbours. With etcd 100 ms away, the
simulator showed writes waiting 0.64 to 0.95 s.

| Option | Verdict |
|---|---|
| A longer stop, or a shorter wait for the neighbours | Not built. It moves the wait, and etcd stays on a write's path. |
| Hand the open stores and roles to a new node | Not built. A primary points into the node's cuts, pacing and station, so each would need rebinding. |
| Give each part its new settings | Chosen. Most needed one setter, and the layer that held requests went. Copies without clients are still made anew, one shard at a time. |

A restart had quietly provided three things for a change of volumes:

| The restart gave | In place |
|---|---|
| A stand-in sends no layout, but ships only to a copy that has heard from the same incarnation. | The shard goes alone first, and mirrors again once the standby is past the change. With `change-volumes-alone` off, its test found a promoted image with a gap, in 4 seeds of 4. |
| No cut between a growth's step and its zeroes. | The zeroes are made durable first, and the step lies after them. Shipping pauses meanwhile, since a catch-up under the old layout would clip them. |
| A first record in the run. | A note follows the change. The first version put it before, so an idle shard's cuts never reached the step: 5 of 1,000 simulator seeds. |

A test also found that `mirrors = "off"` left the present mirrors in use. Of 10,000 further seeds, two
failed, and both passed with these cures, as did all 10,000:

| Seed | Cause | Cure |
|---|---|---|
| 18112 | A volume was added between a switchover's check and its stop of the writes. The first copy could not end, and every new run refused. | The switchover calls itself off. |
| 15765 | No reload. A node that was stopping confirmed a rejoin that it never stored. | It ignores the order. |

`bench operations` with the steps `calm`, `volume` and `host`, on tmpfs, with encrypted content, old
and new in turn. The 32 cores were shared with other work, which the calm step shows. Every image
passed its check.

| Hosts, writes/s | Build | Load average | Adding a volume, a host, s | Longest write: calm, volumes, hosts, ms |
|---|---|---|---|---|
| 20, 2,000 | Restart | 25 to 27 | 3.6, 15.8 | 9, 144, 373 |
| | In place | 94 to 114 | 8.6, 7.7 | 319, 333, 353 |
| | Restart | 94 to 103 | 7.4, 23.1 | 126, 239, 489 |
| | In place | 88 to 92 | 2.4, 3.0 | 23, 77, 72 |
| | Restart | 68 to 83 | 5.4, 20.1 | 62, 216, 446 |
| | In place | 55 to 61 | 0.8, 0.8 | 2, 22, 15 |
| 60, 5,000 | In place | 45 to 47 | 6.7, 4.8 | 73, 134, 66 |
| | Restart | 38 to 40 | 5.5, 52.6 | 8, 130, 517 |
| | In place | 41 to 86 | 6.8, 17.8 | 133, 101, 760 |
| | Restart | 41 to 96 | 17.4, 52.5 | 217, 393, 585 |
| | In place | 38 to 39 | 4.1, 3.9 | 19, 65, 74 |

The 760 ms came while a compiler ran beside it and the median write took 6 ms; starvation is the
guess. No run was on a quiet machine, so what a reload itself still adds is not known. The command
still asks 72 nodes one at a time, which is most of its time.

## What the tests notice

The scenarios in `src/cluster/node/tests` passed 40 seeds each. With one rule off at a time, they noticed
`withhold-stale-volumes`, `never-part-a-database` and `size-belongs-to-the-cut`. They did not notice
`copy-around-new-writes` or `join-with-a-held-cut`, whose races are too narrow there, so each of
those has a direct test.
