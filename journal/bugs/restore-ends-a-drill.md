# A restore at the source silently ends a drill (N80)

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** After `restore --yes`, that shard's drill gave I/O errors and its writes were gone. `drill status` said that it ran, with no
problem.

**Cause.** By reading: the new layout reopens the standby's copy, with a new `history::Keeper`, which has neither the drill nor the reason for its
end.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_drill_outlasts_a_restore_or_says_why_not`, expected to fail.
