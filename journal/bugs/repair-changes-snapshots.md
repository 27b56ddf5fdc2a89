# A repair changed existing snapshots, and a backup got it late

**Found by** reading, when lists of changes were built.

**How it showed.** After `verify --repair`, an earlier snapshot and a running drill showed the new content. A backup that was made from such a snapshot differed from it.

**Cause.** The repair saved the new content in the undo log, in place of the old, and only on the copy that was wrong.

**First fix.** Every standby copy takes the repair, so each lists the block: tonight's backup may read another copy than last night's.

**Tried, and undone.** The repair saved the old content, so no snapshot changed. A tester of that fix then rolled back to a point from before the repair, which wrote the
standby's damage into the source. That is worse. A fix must also have each reader of the past take the other copy.

**Fix (K23).** The repair still mends the past, so going back stays right, but no name shows two contents. Before it changes anything that a reader could tell:

- Each snapshot of that volume gets new export names, durably. The former names are refused.
- Each open export, and the drill, copies the range into its own file, and so keeps what it showed.
- A later drill of an earlier cut gets an id in its names.
- No export can be opened until the range is mended.

Ending the readers would have been simpler, but a repair would then fail a running backup or drill.

**Cost.** One write of the list of snapshots for each range that differs. A reader that reconnects must list the exports again, as `tidemark-backup` does.
All snapshots of the volume are renamed on that copy, also those that had saved the block before.

The same row said that a drill at a past time shows a volume at its present size. `Keeper::open` takes the size at the drill's cut, so that does not happen.

**Tests.** `Verify.ARepairIsInEachCopysNextListOfChanges`, `LastingDrill.AtAPastTimeAVolumeHasItsSizeOfThen`, `test_going_back_after_a_repair_serves_what_was_written`.
`test_a_repair_changes_no_snapshot` is of the names.
