# A repair changed existing snapshots, and a backup got it late

**Found by** reading, when lists of changes were built.

**How it showed.** After `verify --repair`, an earlier snapshot and a running drill showed the new content. A backup that was made from such a snapshot differed from it.

**Cause.** The repair saved the new content in the undo log, in place of the old, and only on the copy that was wrong.

**Fix.** It saves the old content, unless that cannot be read. Every standby copy takes the repair, so each lists the block: tonight's backup may read another copy than last night's.

**Cost.** An earlier snapshot keeps the wrong content on the copy that had it.

The same row said that a drill at a past time shows a volume at its present size. `Keeper::open` takes the size at the drill's cut, so that does not happen. The second test holds it to that.

**Tests.** `Verify.ARepairChangesNoSnapshotAndIsInEachCopysNextListOfChanges`, `LastingDrill.AtAPastTimeAVolumeHasItsSizeOfThen`.
