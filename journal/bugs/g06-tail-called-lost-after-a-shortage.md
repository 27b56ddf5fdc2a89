# G6: a saved tail was called lost after a shortage of descriptors

**Found by** the simulator (seed 4211731, on 493d7fa). A shard was stranded, and needed a restore.

**Cause.** `mirror::TailKeeper::load` gave up in silence if it could not list or sync its folder, and took a tail that it could not open for unusable. It then answered
"lost", and removed the tail's pieces.

**Fix.** After a shortage it loads again every 100 ms, on its worker. Until then it refuses a fence, its node's testimony is incomplete, and no piece is removed.

**Test.** `Keeper.CallsNoSavedTailLostThoughItStartedShortOfDescriptors`.
