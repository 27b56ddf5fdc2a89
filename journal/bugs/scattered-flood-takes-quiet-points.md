# A flood of scattered writes took a quiet database's points (N123)

**Found by** the tester of the operator's tools, in 5 of 5 runs on real processes, with `history.size` at 4 MiB.

**How it showed.** Every second block of one database was written. Another database of the shard, which rewrote one block, lost all its earlier points.

**Cause.** A span's frames and index were charged by its content. Blank space has none, and nor has what is kept only for a list of changes.
So whoever had any content paid for the flood's index.

**Fix.** `Span::disk_bytes` charges a volume for its entries too.

**Test.** `SpanCost.AFloodOfBlankSpacePaysForItsOwnIndex`. The tester's script for blank space is right with the fix.
A simulated twin with a history of 256 KiB took a minute, still ended points of the quiet database, and was dropped without being traced.
By estimate, that database's own writes passed its even share there.
