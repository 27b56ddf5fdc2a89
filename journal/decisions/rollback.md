# Rolling one database back

**Problem.** The answer to ransomware in one database was `promote --at`, which takes all back, or a drill and `nbdcopy`, where 1 MiB
of damage shipped 64 MiB, and a crash midway left a mix that passed for whole.

**Design.** A restore already takes a running shard's volumes back: it holds them durably, gives them new names, marks the cuts that have
them half done, and sends what differs. A rollback is that, from a snapshot. It adds one order (`halt`), one count (`measure`), and no sender.

## What reuse alone got wrong

| Hole | Rule |
|---|---|
| The hold marks every later cut as half restored, so a snapshot after it cannot undo anything. One before it misses the last writes. | `halt` cuts the clients off and stores nothing. Then commit, snapshot, hold. |
| Those marks are journal positions. A shard that has written nothing yet is whole and old, in a cut where its partner is whole and rolled back. | `begin` rewrites one block as it is, on every shard, before any data moves. |
| A stand-in ships a dead host's writes, but not its list of volumes. | No data moves until the standby has committed that block, and calls the volumes not whole. |
| A local copy that was away gets the writes from a mirror, and is handed the shard. | Nor until the shard's key in etcd bars a handover. The hold already ends the mirrors' tails first, so this is a second guard. |
| The rollback's writes evict the point that `--at` named. | It first becomes a snapshot, which outlasts an interruption. |
| A user's snapshot `rollback-to` passed for such a one, and was deleted. | Only a name with the whole time stamp counts. |

## Bytes on the link

What differs crosses once each way, since the writes are replicated like any others. In a lab on a shared machine, 24 MiB of random
bytes took 1.01 times that towards the source, and from 1.01 to 1.14 back, with all other traffic of the group.

Comparing with the source adds a page of checksums, 4 KiB, for each 2 MiB that has a change: half as much again for scattered
pages of 8 KiB. At first the undo snapshot was compared instead, on the wrong guess that it equals the source. [It need not](../bugs/rollback-skips-disputed-blocks.md).

Sending the writes back as references to the snapshot would halve the total. It was not built: the stream would then depend on a
snapshot that one copy may lack.

## Random runs

`tidemark-sim --with rollback`, and a tenth of other seeds, roll databases back under faults. The operator is interrupted, undoes, promotes, and tries
to attach the half or delete its snapshots. Of seeds 1 to 300 with it, which finished 211 rollbacks of a part, three failed:

| Seed | Cause |
|---|---|
| 74 | No rollback had begun. A file was lost while a node was being removed, and the operator does not take the way out. |
| 192 | A switchover is rightly refused until the rollback ends, and the operator waits for the switchover first. |
| 231 | Two copies seem to differ at a cut inside a rollback. By reading, the oracle takes a copy with bad blocks for whole, and the other for torn. Not confirmed. |

Later seeds showed two gaps in the oracle, which are mended. It knows no content of a withheld volume from before its attach, yet judged cuts of that
time by their bytes (81 and 259). And it did not expect that a promotion copies half a rollback anew (53). 74 still fails. The operator now finishes a rollback
that bars a switchover (192, and later 17 and 32). 231 has become another run, so its cause stays unconfirmed.

## Limits

- Reserved room is only counted, and no disk is set aside. If another program fills it, the standby waits. A silent copy is not asked.
- A shard that has finished lets the target expire, and gives the undo up to a full disk, though another may not have finished.
- See also [what an interruption used to leave](../bugs/half-a-rollback.md).
