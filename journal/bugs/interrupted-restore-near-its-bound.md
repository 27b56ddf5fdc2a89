# The test of an interrupted restore came within 2 MB of its bound

**Found by** listing how near each asserted figure comes to its bound. It was not seen to fail.

**Cause.** It lay in the test. `test_an_interrupted_restore_serves_nothing_and_keeps_what_it_moved` killed the restore at its first line of progress, and demanded that under 132 of 134 MB be left.
On quiet cores 125 were, and beside other labs up to 130, since the first line comes after a time and not after an amount.

**Fix.** The test waits for a line with at least 9 MB, and lowers the bound by whatever that line has beyond 9. So it allows the loss that it allowed on quiet cores, and its bound is never above 132.
It then passed 20 times in 20, with 7 to 8 MB to spare.
