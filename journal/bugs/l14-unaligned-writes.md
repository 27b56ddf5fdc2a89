# L14 (W39, W3c): unaligned writes cut marks

**How it showed.** A write that ended within a 16-byte cell of a bad block's mark was answered, and its bytes were then dropped: in a cycle that spilled,
before the block had a checksum, or after a crash. [R1](r01-mark-replaces-good-copy.md) and [the read errors](t-passing-read-errors.md) tell of three
rounds of fixes, each of which left a case.

**Cause.** A cell has no room for both written bytes and the proof that it is a mark.

**Fix.** Each NBD session puts a `Widener` before its export, so volumes and drills get only whole sectors. It reads the rest of the first and last
sector, and keeps requests that share a sector in order, across connections. A write whose rest cannot be read or mended fails, so nothing is answered and then dropped.
The bytes kept for cut cells, their intents, batches in two turns, the drain before a cut and the mending of cut cells are deleted.

W3c's last case needed no unaligned write: a block of zeroes with no checksum yet. Zeroes now have a name that a mark can hold.

**What stays.** `store/cut_cells` still keeps a cut cell a mark. Journals, backlogs and peers of both releases hold writes of any length, and reads have any length. Without it,
the last bytes of a mark would pass for data. A block that format 2 left with a cut cell stays an error until another copy gives it.

**Tests.** `Widening.*`; every test of `src/platform/nbd` stops at a change that is not of whole sectors; `Mending.AWriteThatIsNotAlignedMendsItsBadBlockFirst`;
`CutMarks.*` for old records; `UnreadableBlock.OfZeroesOutlastsAWriteBeforeItHasAChecksum`. The simulator's clients go through the widener.

| Not chosen | Against it |
|---|---|
| Advertising a minimum block size of 512 | libnbd then refuses the requests of byte-wise programs itself. |
| Widening in the front end's queue | That queue is the shard's, so one cold read or one bad block would hold every database's writes. |
| Reading, and trying again if the sector has changed | A busy sector could starve a write, and a successor's read could pass a dead client's write. |

**Cost.** An aligned request pays a virtual call and a look at an empty list. An unaligned write is copied once, takes up to 1,022 more bytes of journal, and waits for a read,
which waits for earlier writes of that sector to be durable. Those that queue meanwhile take the sector from each other, and share a sync. An unaligned trim of up to 1 MiB is a write of zeroes: as three changes, which a longer one still is, 7 of 12 cuts tore it.
