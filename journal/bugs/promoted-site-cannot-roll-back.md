# A promoted site cannot roll back until the rejoin (N83)

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** `rollback` to the site's own snapshot printed its plan, waited 30 s, and failed as the other site "does not commit the last
writes". Nothing was harmed.

**Cause.** The rollback of a served database waits for a standby to commit its last writes. That looks deliberate, but the tester found it in no page
of the manual.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_promoted_site_rolls_back_to_its_own_snapshot`, expected to fail.
