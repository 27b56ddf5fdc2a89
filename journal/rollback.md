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

Comparing with the source would add a page of checksums, 4 KiB, for each 2 MiB that has a change: half as much again for scattered
pages of 8 KiB. The undo snapshot equals the source, and lies beside the sender, so that is compared instead. A run that follows an
interruption, or whose source has bad blocks, compares with the source.

Sending the writes back as references to the snapshot would halve the total. It was not built: the stream would then depend on a
snapshot that one copy may lack.

## Limits

- Room is checked, and both snapshots are pledged, but no disk is set aside. If something else fills it, the standby waits.
- Between an interrupted run and the next, nothing keeps an operator from deleting the snapshots.
- Scenarios judge rollbacks under faults, by their own model. Random runs have none, as the oracle knows only clients' writes.
