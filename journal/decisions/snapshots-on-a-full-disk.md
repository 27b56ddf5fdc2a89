# What gives way on a full disk

## The problem

A snapshot [ended when its old content filled the disk](../bugs/full-disk-ends-a-snapshot.md). It is to last its time instead, yet neither clients' writes nor a promotion may wait for it.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Never end one, and let the applier run into the full disk | A promotion has committed cuts to apply, and no room for what they replace. So it would end the snapshot just when that matters most. Deleting one needs room for an index too. |
| End it on one copy while the other has room | The snapshot then rests on one disk, which fills next. Expendable ones still do this. |
| Stop by the loop's measure of free space | It is 250 ms old, which is more than a small disk has left. |
| **The recorder refuses to save below a floor** | Chosen. The applier then waits as it does on any full disk, and the leader, the source and `status` already know that state. |

The floor is one journal, and one more for each shard of the node that keeps such a snapshot. With one shard, that is where a snapshot used to end.
It holds only while the copy is fed, so a promotion spends it on what the journals hold. It costs one `statvfs` for each sync of old content.

A first test hung: a snapshot could not be read while a staged commit waited for space, since its reads queued behind that step. That was harmless while the wait ended
the snapshot. Only a view of the very end of what is staged has to wait now.

## When deleting the snapshot is not enough

`SnapshotOnAFullDisk.ReplicationWaitsUntilItIsDeleted` stayed stalled after the deletion in 1 of 17 seeds. The floor was suspected, wrongly: the appliers waited for room to stage.
During the wait, one shard's source had [dropped its spool](spool.md), since folding paid. No cut was then common to both shards before the present,
so 12 MiB of volumes had to be staged in the 7 MiB that the test leaves. An outage ends the same way, and `status` asks for the right amount.
The test now adds that amount if, and only if, a backlog was folded.

Not folding while the standby says that it is full was not built. It says so whenever its journal is full, so a merely slow standby would lose the gain of folding.

## Beside clients

At a source, a write must either save what it replaces or end the snapshot. Up to release 0.3.0 the write won, and [even a locked snapshot ended](../bugs/full-disk-ends-a-snapshot-beside-clients.md).
Now the floor holds there too, and writes wait. An heir and a promotion may spend the floor. If a large trim or a staged backlog needs more, they wait as well, for space or a deletion.

## Who may give way

Points do, and the lists that `--keep-changes` leaves, whose loss costs only a full backup. `tidemark-backup` marks its snapshots with `--expendable`.
Going by their names was rejected, since anyone may begin a name with `backup-`.
