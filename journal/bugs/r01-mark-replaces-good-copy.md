# R1: a mark replaced a good copy

**How it showed.** Each standby copy had another rotten block when it was overwritten, so each history
saved a mark. `promote --at` then gave `EIO` for the owner's block, and the owner's comparison marked the
second copy, whose good bytes were left in `before-marks`.

**Cause.** A mark said only "lost". Once it was content, the block's checksum was gone, so nobody could
tell that another copy held the very version that it stood for.

**Fix.**
- A mark names the checksum of that version, half in each cell. A cell that a write has cut names none.
- A store fills a mark in from the block that it lands on, if that is the version.
- A source asks for the named checksum as for a bad block's, in its own `before-marks` too, and journals
  what it gets. This covers rollbacks to a point and to a kept cut, restores, and saved old content.
- The history and kept cuts save whole blocks. With cells, a small write, then rot, then another write left
  a mark that named a version which no copy has after the rollback.
- A disk that fails everywhere gives no marks; see `w03-short-reads.md`.
- In a catch-up by checksums, the leading copy lists the differing blocks that no write vouches for, and its
  partner keeps its own adopted version in `replaced/`.

**Tests.** `tests/disks/test_marks.py` (both failed with `EIO` before), `NamedMarks.*`, and
`Mending.ACatchUpKeepsAnAdoptedVersionThatNoOtherCopyHas`.

**Not built.** An exchange by position between the copies after their rollbacks: it fails when the second
copy is away just then, and covers no other path. Counting `replaced/` as a dispute: a partner that missed a
small write to an adopted block, or a write just before an upgrade, looks the same, and would raise a false alarm.

**Left.** A mark for a block whose checksum is lost too names nothing, so what it lands on is [only kept](what-marks-and-comparisons-dropped.md).

**Cost.** The mark's format changed; no release had it. A history of scattered 512-byte writes is up to eight
times as large. `DigestRequest` has one more field, and a range with differing adopted blocks is hashed twice.
Nothing was timed.

## W39: a write that is not aligned to 16 bytes

**Found by** a tester. Such a write cuts cells of a bad block's mark, and no copy could fill those in.

**Fix.** The bytes written into a cut cell are kept with the version that the cell named, and each checkpoint stores 32 such cells of a
volume. Mending lays them over that version. A cell whose first cut is not on record has no version, so it stays an error and never
gives a wrong byte.

**Test.** `Mending.ABadBlockIsMendedAfterWritesThatAreNotAligned`, with and without power cuts, failed without the fix.

**A crash before the next checkpoint** lost the cell's version. The first cut now has an intent, which names it, and the replay supplies the bytes.
The test is `NamedMarks.ACutCellKeepsItsVersionThroughAPowerCutBeforeTheCheckpoint`.

**A mark that was cut before it reached the volume** lost the written bytes: a batch and staging hold only bytes, and a cell has no room for both
those and the proof that it is a mark. Now such a batch is applied in two turns, and is not diverted to staging. A staged mark's block is drained before
it is cut. A retry goes on with the turn that failed, or the first turn would reset the count of tries that the second needs. The tests are `CutMarks.*`.
It costs one more sync of intents for such a batch.

**Left.** A cycle that spills, with both the mark and the write in it. Its layer may still be dropped, so it may not touch the volume, and
only one layer may be filling. To hold the write back would stop a cycle that is larger than the journal for good. So it takes a new format of staging,
which was not built. The block stays an error in that copy, and gives no wrong byte. The source keeps the bytes, and sends the block once it has mended it.
`AMarkThatIsCutInACycleThatSpillsCanStillBeMended` shows it.
