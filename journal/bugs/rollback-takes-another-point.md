# A rollback went to another point than the one that was meant

**Found by** the tester of backups.

**How it showed.** After a switchover, `--at 133` took the other site's cut 133. And `--at "25s ago"`, run again after an interruption, took a point
after the damage. Both exited 0.

**Cause.** A number was looked up in one site first, though each epoch numbers its cuts anew. An age was counted from each run's own start.

**Fix.** A number is looked up in both sites. It is refused if both have it, or if a copy of the other site is silent, and the refusal gives the time to
use. The layout keeps the age that began a rollback: the same age finishes it, and any other is refused. Once a rollback has begun, the names of its
two snapshots stand for their ids.

The tester of this fix killed a run before its `begin`, so that no age was stored, and the rerun took the later point again. An age is now refused while
the snapshot that such a run made for its point is left (`AnAgeIsRefusedAfterARunThatDiedBeforeItBegan`).

**Rejected.** Taking every age for the begun point: an operator who finds that point too late, and gives a greater age, would silently get the old one.

**Cost.** After a promotion, with the old site down, `--at` needs a time in place of a number.

**Tests.** `RollbackOverlap.ACutThatBothSitesHaveIsRefused` and `AnAgeThatIsGivenAgainNamesThePointThatWasBegun`. Both failed without the fix.
