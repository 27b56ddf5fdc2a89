# Four seconds of read errors destroyed blocks in all three copies

**Found by** the promise check (`bad-reads`, seed 23922239), on 1c67802 and 762c9ac.

**How it showed.** Every read of one source disk failed for 4 s, under small writes and while a backlog drained. Afterwards 201 blocks
were bad for good, in both sites, though nothing on the disk was damaged.

**Cause.** A write to part of a block reads the rest. After 20 tries, which take 2 s, it took the block for bad and wrote a mark
over the rest. Reads for shipping already asked whether the disk failed everywhere, but the applier did not.

**Fix.** The applier takes a block for bad only while other places of that volume can be read. Until then it waits.

**Test.** `ReadErrors.APartialWriteWaitsForADiskThatFailsEverywhere` lost the block without the fix.

**Cost.** While a disk fails everywhere its journal fills, and then writes wait.

**What is left.** One block that alone is unreadable for over 2 s, and then recovers, has been replaced by a mark by then (W3b).
The mark names the version, so any copy that has it mends the block. No wait tells such a block from a bad sector, and a wait without end stops the shard's
writes for one sector. The written bytes would have to be kept aside, durably and for any length of time, under every read, checkpoint and rollback.
That was not built. `ABlockThatIsUnreadableForSecondsOutlastsAWriteToPartOfIt` shows it.

The finder's seed broke a promise in 3 of 3 runs before the fix, and in 0 of 1 after it.
