# K5: after a failover, one lost disk takes all that was written since

**How it showed.** A disk that was lost 35 s after a promotion took 100 of 100 FUA writes.

**Cause.** The second copies stood still at the promoted cut.

**Fix.** They [are the standby](../decisions/second-copies-after-promotion.md) until the other site has rejoined, and `restore`
rebuilds a lost disk from them.

**Test.** `test_second_copies.py`. A copy that falls behind during the rejoin is [still open](open.md) (R4l).
