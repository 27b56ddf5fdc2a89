# A rollback that died between two hosts lost later writes, or its target (N10, K8)

**Found by** reading, while the first routes were fixed. Both were then reproduced in the simulator.

**How it showed.** One volume served while the other was held. The next run took back what a client had written to the first, and no snapshot had it.
And once the target had expired on the shard that had finished, the other could not be finished.

**Cause.** A database that is not whole gets no new undo snapshot, and each run rewrote all its volumes.

**Fix.** A run to the same target leaves the finished volumes alone, and so needs no snapshot of them. Any other run checks, in its plan and again after the halt, that each
serving volume equals one of the rollback's snapshots. If not it is refused, and names the end that keeps the writes: the target if that volume had finished, or else the undo.
After that the database is whole, and gets an undo of its own.

**Rejected.** One more round between the hosts: any last round can be cut in two. Keeping the snapshots on a finished shard until it hears that all have finished: if that word is lost, they never expire.

**Left.** If the finished shard has been handed over since, its layout no longer shows the rollback. Its writes are still kept, but the undo that the refusal names may be refused too,
which leaves `attach --even-if-mixed`. The undo snapshot ends on a finished shard after its 7 days.

**Tests.** `SplitRollback.*`.
