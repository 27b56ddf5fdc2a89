# A deleted snapshot answered to its reused name

**Found by** the tester of backups, on 5491986c.

**How it showed.** With one standby node stopped, a snapshot was deleted and taken anew. That node returned, and the other was stopped.
`rollback --to` then went to the deleted snapshot, and exited 0.

**Cause.** Only a later `create` or `delete` brought a deletion to a copy that had missed it.

**Fix.** A copy that starts, or can be reached again, takes over the other copy's deletions. That alone is not enough, as the two need never run together.
So `snapshot create` also refuses a name that a silent copy may still have for an ended snapshot.
A copy forgot all but 100 ended snapshots, and would have regained a deleted one. It now keeps up to 2,000 more until the other copy has dropped them.

**Cost.** While a copy is away, a name that was deleted meanwhile cannot be used again.

**Test.** `Regained.ADeletionReachesACopyThatReturns`.
