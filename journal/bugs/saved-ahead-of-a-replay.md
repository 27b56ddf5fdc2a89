# Old content was saved ahead of a replay

It was found before the [pipeline](../decisions/pipeline.md) was merged.

**How it showed.** `SnapshotSeeds.ManyOutlastCrashesAndEachOthersEnd` and `WindowSeeds.EveryPointOutlastsCrashes` failed for three seeds:
a snapshot had two different images at one cut. The pipeline's own test of a crash at each step passed, as its snapshot lay at the checkpoint.

**Cause.** After a restart, the records before the newest layer are replayed, and the recorder does not see them. The pipeline let it save for
the first batch that it does see while the batch before was still being written. Where the two overlapped, it kept what the power cut had left.
Looking ahead is safe only because an earlier entry hides the later one, and here there was none.

**Fix.** `Applier::is_image_awaited`: no batch is scheduled ahead across the place where an observer begins, as none is across a job.

**Test.** `Pipeline.WhatIsReplayedUpToASnapshotIsPartOfIt`, and those above.

**Of the same kind,** and found by reading every use of `scheduled()` and `imaged()`: a copy that lends a kept cut said how far its layer was complete by
what was scheduled. That may now be three batches from being saved. It, and `ShardDisk::keep_in`, go by `applied()`. Neither has a test of its own.
