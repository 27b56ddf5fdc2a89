# A journal that shared its blocks failed writes on a full disk (N36)

**Found by** the tester of field conditions, on 5491986c.

**How it showed.** A stopped node's `shards` were copied with `cp -a` on XFS. When the disk was full, writes got `EIO`, and a standby could not be promoted.

**Cause.** A write to a shared block takes a new one. Plain `fallocate` leaves such blocks shared, and the journal was reserved only when it was made.

**Fix.** `RegularFile::allocate` unshares the range, and each start of a node reserves its journals again.

**Cost.** The first start after a copy rewrites the journal.

**Left.** A copy that is made while the node runs shares the journal until the next start, or until writes have gone round it. So does one on a disk that is full at the start.

**Test.** `test_a_start_parts_the_journal_from_its_copy`.
