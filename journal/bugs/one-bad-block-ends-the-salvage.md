# One bad block ends a shard's salvage

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** After `promote --at`, with one rotten block at the old source, each `salvage` exited 1 and exported nothing of that shard, not even
another database's sound 3 MiB. The rejoin did set the rest aside.

**Cause.** A salvage that compares reads through `ShardCheck::fetch`, which does not set `marks_lost_blocks`, and so ends at the first error.

**Fix.** It sets that for a salvage, whose files already turn a mark into a `lost` line. A repair, which shares the read, still fails on one.

**Test.** `test_one_bad_block_costs_a_salvage_only_that_block`.
