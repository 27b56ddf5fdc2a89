# A repair changed existing snapshots, and a backup got it late

**Found by** reading, when lists of changes were built.

**How it showed.** After `verify --repair`, an earlier snapshot and a running drill showed the new content. A backup that was made from such a snapshot differed from it.

**Cause.** The repair saved the new content in the undo log, in place of the old, and only on the copy that was wrong.

**Fixed in part.** Every standby copy takes the repair, so each lists the block: tonight's backup may read another copy than last night's.

**Tried, and undone.** The repair saved the old content, so no snapshot changed. A tester of that fix then rolled back to a point from before the repair, which wrote the
standby's damage into the source. That is worse. A fix must also have each reader of the past take the other copy. So a repair still changes snapshots, which is [open](open.md).

The same row said that a drill at a past time shows a volume at its present size. `Keeper::open` takes the size at the drill's cut, so that does not happen.

**Tests.** `Verify.ARepairIsInEachCopysNextListOfChanges`, `LastingDrill.AtAPastTimeAVolumeHasItsSizeOfThen`, `test_going_back_after_a_repair_serves_what_was_written`.
`test_a_repair_changes_no_snapshot` is expected to fail.
