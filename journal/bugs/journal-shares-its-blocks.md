# A journal that shared its blocks failed writes on a full disk (N36)

**Found by** the tester of field conditions, on 5491986c.

**How it showed.** A stopped node's `shards` were copied with `cp -a` on XFS. When the disk was full, writes got `EIO`, and a standby could not be promoted.

**Cause.** A write to a shared block takes a new one. Plain `fallocate` leaves such blocks shared, and the journal was reserved only when it was made.

**Fix.** `RegularFile::allocate` unshares the range, and each start of a node reserves its journals again.

**Cost.** The first start after a copy rewrites the journal.

**Test.** `test_a_start_parts_the_journal_from_its_copy`.

## A copy that is made while the node runs

**Fix.** A write to the journal or the witness that finds no room is repeated, so clients wait, and `status` names the full disk. A failed sync still stops the shard.
On XFS, `setup/xfs_room` also parts those files and the superblock from a copy as soon as its reader has closed them, and looks every second. If the disk is too full for that, it frees 6 MiB for the writes.

**What failed.** Parting alone: the test filled the disk before it was done.

**Cost.** After a copy the journal is rewritten, and a write can wait for 256 KiB of that.

**Tests.** `test_a_journal_that_was_copied_in_use_fails_no_write`, `test_a_write_to_shared_blocks_waits_for_room`.

**Left.** A superblock that is still shared when no block at all is free stops the shard until there is room: `test_a_shard_outlasts_a_full_disk_after_its_superblock_was_copied`, a known bug's.
It took a node with no reserve, and plain writes to use up the 48 KiB that XFS refuses to `fallocate`. To repeat the whole save would be wrong: if the second slot is torn, the first is the only sound one.
