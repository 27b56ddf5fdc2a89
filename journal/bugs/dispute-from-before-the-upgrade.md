# A dispute that 0.2.0 found clears while the copies differ (N94)

**Found by** the tester of the fixes to the store and the owners, on 1b93275c.

**How it showed.** 0.2.0 listed `copies-disputed` for a wrong block of the standby. After the upgrade the files were deleted, as the runbook says.
Both sites' status was clean, and after a switchover the block read wrong.

**Cause.** By reading: only the ranges in `Compared.unsettled` are settled, and 0.2.0 stored none.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_dispute_from_before_the_upgrade_is_settled`, expected to fail.
