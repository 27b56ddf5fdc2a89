# K18: `switchover` and `drill start` pull disks from their users unasked

**How it showed.** A switchover under running engines exited 0, and ext4 went read-only. A second `drill start` ended a
backup with `EIO`.

**Cause.** Neither command looked for clients.

**Fix.** Both refuse while exports are in use, unless given `--yes`.

**Test.** `test_in_use.py::test_switchover_lists_the_exports_in_use_and_needs_yes` and
`test_drill_start_does_not_end_a_drill_that_is_in_use`.
