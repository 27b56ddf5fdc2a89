# N159: a promoted site made no snapshots, points or backups

**Showed:** after a failover, `snapshot create` and `tidemark-backup` failed with "is not a standby", and the history gained no points. That lasted until the rejoin, which can be weeks away.

**Cause:** its [second copies](../decisions/second-copies-after-promotion.md) commit cuts as a standby does, but only a rollback's undo was allowed to use them.

**Fix:** `snapshot create` turns to them whenever an owner says that it feeds them. The owners regain each snapshot, as any copy does, so it is on two disks.
The backup reads the other site only once that has an image, so a chain goes on through the failover, and stays incremental.

**Rejected:** asking the second copies whether they take cuts. A local copy keeps its last image for a while after the rejoin, so a snapshot could have been of a stale cut.

**Points:** the second copies make them as a standby does, and the owners regain them. Once the other site has committed, no later cut tells their age, so they end by time alone, like an earlier epoch's.

**Left:** while a shard's second copy is down, no snapshot or point of that shard can be made. With one standby copy there is none (N83).

**Tests:** `tests/recovery/test_promoted_site.py`, `PromotedPoints.*`. The simulator's runs take their snapshots there too.
