# A rollback that died between two hosts lost later writes, or its target (N10, K8)

**Found by** reading, while the first routes were fixed. Both were then reproduced in the simulator.

**How it showed.** One volume served while the other was held. The next run took back what a client had written to the first, and no snapshot had it.
And once the target had expired on the shard that had finished, the other could not be finished.

**Cause.** A database that is not whole gets no new undo snapshot, and each run rewrote all its volumes.

**Fix.** A run checks, before and after the halt, that each serving volume equals one of the rollback's snapshots. If one does not, it first takes only the held volumes to the side of
the serving ones: the target if those had finished, or else the undo. The database is then whole, and gets a new undo. A finished shard whose target has expired is left as it is.

**Rejected.** Always leaving finished volumes alone, which was built first: the simulator rightly found a rollback that exits with 0 and differs from its snapshot.
One more round between the hosts: any last round can be cut in two. Keeping the snapshots on a finished shard until it hears that all have finished: if that word is lost, they never expire.

**The undo** still ended on a finished shard after its 7 days. Now a copy first asks the copies of the snapshot's other shards, every 10 s, and keeps it while one needs it or
all copies of one are silent (`history/undo_expiry`). No word can be lost that way. `snapshot delete` refuses an undo during such a silence too.

**Tests.** `SplitRollback.*`.
