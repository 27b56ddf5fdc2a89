# S14: a large cycle needed unbounded memory at the standby

**Found by** the design review of 0.1.0, by reading. A long outage crosses as one cycle, and the staging index took 44 bytes of memory
for each extent, and twice that at a restart. The store did not open without it, so running out could cost the image.

**Fix.** It was mended before this file was written. The index is in pages on disk (`store/paged_extents.h`), of which a layer keeps 1,024 in
memory, and about a third of a byte for each extent of the others. That is 70 MB where the review's case had 9.5 GB. A restart replays it in steps,
and a promotion does not need an uncommitted one. What a copy lists for its partner is bounded too (`ship/recent_changes.cc`).

**Tests.** `StagingIndex.AMillionExtentsNeedLittleMemoryAlsoAfterARestart` measures the heap.
`Spilling.MoreExtentsThanFitInMemoryOutlastARestartAndDrain` checks the content, and `Spilling.APromotionDoesNotNeedIt` the image. None was
run against 0.1.0, and no real process was given such a cycle.
