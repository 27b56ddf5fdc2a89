# Four seconds of read errors destroyed blocks in all three copies

**Found by** the promise check (`bad-reads`, seed 23922239), on 1c67802 and 762c9ac.

**How it showed.** Every read of one source disk failed for 4 s, under small writes and while a backlog drained. Afterwards 201 blocks
were bad for good, in both sites, though nothing on the disk was damaged.

**Cause.** A write to part of a block reads the rest. After 20 tries, which take 2 s, it took the block for bad and wrote a mark
over the rest. Reads for shipping already asked whether the disk failed everywhere, but the applier did not.

**Fix.** The applier takes a block for bad only while other places of that volume can be read. Until then it waits.

**Test.** `ReadErrors.APartialWriteWaitsForADiskThatFailsEverywhere` lost the block without the fix.

**Cost.** While a disk fails everywhere its journal fills, and then writes wait.

The finder's seed broke a promise in 3 of 3 runs before the fix, and in 0 of 1 after it.

## W3b: one block that alone is unreadable for over 2 s

**Cause.** The mark, with the written bytes in it, was written over the block. No wait tells a passing error from a bad sector.

**Fix.** Such a block goes to a small file that is named for its place and checksum (`store/unplaced.h`), and the volume's bytes stay. The
checksum tree says whether the file counts, so checkpoints, rollbacks and recovery need nothing new. The mender already asked its own
file for the version that a mark names. For a block with no checksum yet, the mark is given the name of what is read there later.

**Not chosen.** Failing the write: it was answered when it reached the journal. Writing only the piece: the kernel must read the page for that.
Leaving the write in staging: one bad sector would keep a layer for ever.

**Tests.** `UnreadableBlock.*`, and `Mending.ABlockThatIsUnreadableForLongOutlastsWritesToPartsOfItWithNoOtherCopy`. All are on the simulated disk.

**Cost.** A file and three syncs for each batch that writes to such a block. A bad sector is no longer rewritten by a small write, only by mending or a whole one.
An older build takes the block for bad.

**Limits.** From reading: the block reads as an error until the mender's next pass, and at a source until the volume's first copy has been read.

**Left (W3c).** It stays an error, unless another copy has it, in three cases. Each has a test `UnreadableBlock.DISABLED_*`, at the level of the store.

- It had no checksum yet and held only zeroes. Zeroes are also what a file gives that has lost the block, so they fill no mark.
- It had no checksum yet, and was written at no multiple of 16 bytes. The cut cell's bytes are kept under a name that no version has.
- It was written at no multiple of 16 bytes, written again, and met a crash before the checkpoint. The second write's intent looks like that of a whole block, so recovery
  forgets the cut cell's bytes. With one write the test passed, and so it does with no crash.

## `trust-volume-` dropped such a block

**Found by** the tester `break1`, on 63bed32. A regression of the fix above.

**How it showed.** After a `trust-volume-` file, a confirmed write to a block that had been unreadable read as the old bytes, with no error.

**Cause.** Trust gives the volume a new serial, and so an empty folder of unplaced blocks. The old one was deleted at the next start.

**Fix.** Trust is refused while that folder has files. The message names it and the ways out.

**Not chosen.** Writing them into place unasked: that destroys the rest of a block that may be readable again, and with lost checksums nothing says which files count.

**Test.** `UnreadableBlock.KeepsItsVolumeFromBeingTakenAsItIs`, which failed without the fix.

**Cost.** The shard is down until the operator takes one of those ways. A file that a power cut brought back after its removal is refused too.
