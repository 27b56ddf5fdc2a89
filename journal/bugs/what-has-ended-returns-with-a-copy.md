# N277 and U13: deleted snapshots and discarded points came back

**Found by** the testers of moves and of backups, on real processes.

**How it showed.** A snapshot was deleted while a host was away, and that host's copy was rebuilt. The old copy then waited for the snapshot for good, and brought it back if the shard returned there.
A copy that was down from before a `promote --at` until after the failback brought the discarded points back, and a rollback served them.

**Cause.** A new copy learned of no deletion, and a promotion was known only while its epoch lasted.

**Fix.** Copies keep [a record of what has ended](../decisions/one-rule-for-the-past.md), and merge it whenever they meet. Commands apply it to a copy that has only just returned.

**Cost.** The file `snapshots` grows by up to 500 kB. Release 0.3.0 reads it rightly, and drops the record.

**Tests.** `HandingOn.AReturnedCopyNeitherBringsBackNorWaitsForADeletedSnapshot`, `HandingOn.ADeletionReaches*` and `GoingBack.EndsThePastOfACopyThatReturnsOnlyAfterTheFailback`.
