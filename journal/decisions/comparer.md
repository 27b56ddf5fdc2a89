# Comparing two copies by their checksum trees

**Problem.** A copy that had missed one write was compared by reading and hashing all of both copies, 16 MiB a round trip.
So was every switchover, every lossy restore and every rejoin after `promote --at`. At 30 TB a host that is over a day, often with no
commits ([G2](../bugs/g02-stale-copy.md)). Each volume already had a hash tree, but its page hashes cover the *slot* and *adopted* bits, so equal
volumes have unequal roots.

## Where the hash of content lives

Only the last was built; the others were ruled out by reasoning.

| Option | For | Against |
|---|---|---|
| Leave slot and adopted bits out of the page hash | No second hash | A page that went back would pass for current. The page cache is keyed by that hash, and would mix pages up. Every stored page must be written again. |
| Split the entry's 60 bits between content and form | The same | It weakens both checks, and has the same migration. |
| A second page beside each inner page, written by checkpoints | Always current | Up to half as many tree writes again for scattered load, on the path that frees the journal. A new format. |
| **A file of remembered digests that vouch for themselves** | The tree, its format and the write path stay as they are. Nothing to sync. Damage, a crash and an earlier release are all one case: work it out again. | Each changed leaf is read once more, from the page cache, within seconds. 8 MB of file for each TB. |

A record is sealed with the tree entry that it came from, so an old one can never be taken for current.

## The walk

- Nothing is pinned. Whatever lies over the tree (checksums in memory, staging, the journal, a view's patches) makes the children that it touches unknown,
  and only such blocks are read. Layers are looked at from the top, since content only moves down.
- Any moment will do for each block, as every caller also sends all that changed since the walk began.
- A source compares its *image*, not its newest content. Its comparison outlives a crash, which may take back a write that made a block equal.
- A copy that has said that a whole subtree is zeroes is not asked about it again, so a first copy takes one round trip.
- A volume in doubt is read, as all were before. The doubt ends with the scrub's pass, and from then only its listed bad blocks are read.

**What was given up.** The old comparison also found rot that nobody had met yet. That is now left to the scrub, reads and `verify`. No read passes it.

## Figures

`tests/replication/test_compare.py`: one full volume of noise on tmpfs, 100 scattered pages missed, 4 cores of a shared machine at a load average of 80 to 140, one run each.
MB are what all four nodes read, restarts included. Seconds run until both copies are in step, and are mostly restarts.

| MB; seconds | Before, 200 MiB | Now, 200 MiB | Now, 2,000 MiB |
|---|---|---|---|
| The partner has forgotten what the copy missed | 443; 2.3 | 5.3; 1.4 | 5.8; 1.5 |
| The source reaches only the stale copy | 436; 4.5 | 5.4; 3.8 | 5.7; 3.0 |
| A switchover back | 427; 1.8 | 7.8; 1.8 | 4.5; 1.3 |

A first switchover still moves all the data once inside the old source's site, if that has no second copy yet. Nothing was timed on a slow disk.

A second copy that missed 3 million scattered writes of 64 bytes in 2 GB staged 1,032 MB. That looked like a list that had been dropped, but such a list takes only 12 MB.
`nbd/widener` makes each of those writes a whole sector, and by arithmetic they touch 1,073 MB of sectors. So it is about what the journal changed, and 5.4 times the 192 MB that the client wrote.

## Lists of changes

A second copy's list had 8 MiB, and then bridged gaps. The plan was to narrow such a list by the trees. But a walk of the whole trees finds the same blocks at the same cost, so
the list is now exact up to 32 MiB, and then dropped. The larger bound is what helps writes smaller than a block, which the trees round up to 4 KiB.

**Not done:** the source's list still coarsens, beyond some 50 million scattered extents. Comparing would not help there as it stands, since the differences go into that same list
before they are sent. It needs a walk that runs just ahead of the sending.

## Limits

- Each differing leaf costs 4 KiB on the link, towards the sender. One question is open at a time, so at 35 ms the walk can pass at most 14,600 differing leaves a second (arithmetic).
- A tree that has no remembered digests yet is read once: 2 GB for each TB.
