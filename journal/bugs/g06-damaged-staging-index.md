# G6: a damaged staging index stalled a copy, unnamed

**Found by** the simulator (seed 4204269, on 493d7fa). Real processes stopped that copy instead, in 3 of 3 tries.

**Cause.** Uncommitted staging that cannot be loaded stopped the store only once new records came. The source's first request was a read, which failed, so none did.

**Fix.** The store reports the damage. The copy logs it, drops the layer as a promotion would, keeps its image, and is sent the rest again.
A layer that a known commit needs still stops the copy.

**Test.** `DamagedStaging.IsDroppedAndSentAgainIfItIsNotCommitted`.
