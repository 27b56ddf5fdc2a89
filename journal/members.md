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

Changing the store, the mirrors and the senders in place would touch every subsystem. A reload
instead replaces the node inside its process, by the stop and start that a rolling restart already
uses, while a thin layer holds the clients' requests. The price is a pause.

The first version restarted every node for any change. Now only those that hold a changed shard do.
With 20 hosts, 5,000 writes a second and 16 MiB journals in memory, on a shared machine:

| Change | Hosts that paused | Longest write | Highest lag |
|---|---|---|---|
| One volume added, one run | 2 | 105 ms | 0.67 s |
| A setting, two runs | 20 | 150 and 144 ms | 0.76 and 0.78 s |

With three hosts, on a much busier machine, the worst seen were 448 ms and 1.9 s. It was not measured
with large journals on a real disk, where reading them back adds to the pause.

Running one restart straight after another let a watcher miss both copies of a shard and show the
site as not promotable. The command now rests for half a second between them.

## What the tests notice

The scenarios in `src/node/tests` passed 40 seeds each. With one rule off at a time, they noticed
`withhold-stale-volumes`, `never-part-a-database` and `size-belongs-to-the-cut`. They did not notice
`copy-around-new-writes` or `join-with-a-held-cut`, whose races are too narrow there, so each of
those has a direct test.
