# A reload of the history's settings discards a drill's writes (N81)

**Found by** the tester of clients, on dd823161.

**How it showed.** A reload that raised `history.view_size` or `window` exited 0 without `--yes`. The drill then gave I/O errors, and `drill status`
gave no reason. Open connections to snapshots failed too.

**Cause.** By reading: `Shard::follow_config` reopens a receiving copy when those settings change, which destroys its `history::Keeper`.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_drill_keeps_its_writes_through_a_reload`, expected to fail.
