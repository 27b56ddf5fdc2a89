# A second drill starts beside one that was written to (N82)

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** With one standby node cut off, `drill start` exited 0 and ended the running drill's other shards. Two drills then ran.

**Cause.** `SiteDrill::begin` ignores the copies that do not answer.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_no_second_drill_starts_beside_one_that_was_written_to`, expected to fail.
