# Removing a database ended its snapshots, and the plan did not say so

**Found by** the tester of field reports, on 5491986c.

**How it showed.** A last snapshot was taken of a database, which was then removed. The plan said only "No volume's file is deleted", and the snapshot could not be read.

**Cause.** A snapshot is the live volume under its undo log, so it ends with the volume. The plan knew nothing of snapshots.

**Fix.** Each copy's status lists its snapshots with their volumes. The plan names every snapshot, in either site, that loses a volume or a shard.
It also names one whose only copy the new config gives up, which then needs `--yes`. The manual lists this way to end.
Keeping such snapshots readable was rejected: the store would have to keep volumes, and nodes shards, that the config lacks.

**Cost.** A larger status. Nodes that are silent or run 0.2.0 name no snapshot, so the plan also says in general that a removal ends them.

**Test.** `Snapshots.AReloadNamesThoseThatItWouldEnd`.
