# A dispute that 0.2.0 found clears while the copies differ (N94)

**Found by** the tester of the fixes to the store and the owners, on 1b93275c.

**How it showed.** 0.2.0 listed `copies-disputed` for a wrong block of the standby. After the upgrade the files were deleted, as the runbook says.
Both sites' status was clean, and after a switchover the block read wrong.

**Cause.** Only the ranges in `Compared.unsettled` are settled, and 0.2.0 stored none. A damaged `compared` lost them too.

**Fix.** The file is now version 2 (`repair/compared.cc`). For any other, the ranges are read from the names and sizes of the disputed files. Once those are settled the
comparison starts again, which finds the disputes whose files were deleted under 0.2.0, where that settled nothing.

**Rejected.** Comparing again at once: it would write the files anew that the operator has just deleted. Only reading the names: it misses the deleted ones.

**Cost.** One more comparison of checksum trees for each shard that came from 0.1.0 or adopted a volume. A dispute that was thought closed may be listed again.

**Tests.** `test_old_disputes.py`.
