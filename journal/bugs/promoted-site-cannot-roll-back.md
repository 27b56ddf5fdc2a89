# A promoted site cannot roll back until the rejoin (N83)

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** `rollback` to the site's own snapshot printed its plan, waited 30 s, and failed as the other site "does not commit the last
writes". Nothing was harmed.

**Cause.** The rollback of a served database waits for a standby to commit its last writes. That looks deliberate, but the tester found it in no page
of the manual.

**Fix.** Until the rejoin begins, the site's second copies are its standby. The rollback waits for their commits, and they keep its undo snapshot.

**Rejected.** Rolling back with no undo.

**Left.** With `target_copies = 1`, or once a rejoin has begun, it still needs the other site's commit.

**Test.** `RollbackOverlap.APromotedSiteNeedsNoRejoinAndItsUndoOutlastsOne`.

**Considered for one copy,** and not built: the owner could keep the undo itself. But such a source does not record the rejoin, so it cannot tell a lost site from a standby behind a dead link.
Beside a standby, no data may move until that knows of the rollback, or a stand-in could ship half of it as whole. `test_a_promoted_site_with_one_copy_rolls_back` is expected to fail.
