# One zeroed block made a first copy write marks over an adopted volume

**Found by** the tester of the store's fixes, on 1209bf8, 3 of 3 times. The fix of W34 had brought it about.

**How it showed.** A node was stopped during a volume's first pass, and one of its 64 sampled blocks turned to zeroes. At the start the
whole volume counted as lost, and the first copy wrote marks over about 30,000 intact blocks of the only copy in 20 s.

**Cause.** One blanked block of the sample condemned the file. And the copier writes what it reads back through the journal, marks too.

**Fix.** One blanked block beside matching ones is damage to that block. The copier waits at a step of 32 blocks with over 8 marks,
so a wrong verdict can still be undone with `trust-volume-`. Waiting at any mark was not chosen: one bad sector would leave the volume
unprotected for good.

**Tests.** `ReadErrors.OneBlockOfTheSampleThatTurnsToZeroesCondemnsNoOther` and `Copier.PassesBadBlocksButWaitsAtAStretchThatCountsAsLost`
failed without the fix. In the finder's script one block now differs, and no read fails.

**What failed.** The first fix counted every mark, so 64 KiB of rot stopped a first copy for good, as the tester of that fix found.
Marks that name a checksum stand for real damage, and no longer count.

## Blocks that are unreadable only for a while

**Found** by reading, and reproduced in the store's rig. The copier passes any number of marks that name a checksum. After 2 s the applier
wrote them over blocks that could not be read, and so could not be kept either.

**Fix.** The applier leaves out a block that already reads as the very mark that is to be written. Only the other copies get the mark.

**Test.** `ReadErrors.ABlockThatIsReadableAgainHasOutlastedTheMarkThatAFirstCopyWroteOverIt` failed without the fix.

## Unreadable blocks with no checksum yet

Over 8 in a step held up a first copy until they were overwritten, and fewer were marked for good. Their marks named nothing, so the copier took
them for a verdict on the file, and the store could not tell them from a standby's, where the block beneath may be older.

**Fix.** Such a mark names a number that only this store has for this volume. The copier passes it. The applier leaves it out while no write has
touched the block. The other copies get the mark, and ask for the block again as for any other.

**Test.** `ReadErrors.AnUnreadableBlockWithNoChecksumYetOutlastsItsOwnMarkAndNoOther`.

**Limit.** If the scrub adopts the block and the node restarts, both between the copier's read and the applier's turn, it is marked, and its bytes go to `before-marks`.
A first copy still waits at a file that counts as lost, which `trust-volume-` can undo.
