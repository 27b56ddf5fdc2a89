# W30: status said promotable, and `promote` refused

**How it showed.** Chaos seed 33018 of 0.1.0. The standby's leader fell silent with the only copy of the last commits.

**Cause.** Until the other node noticed, up to 3 s later, it knew no later cut than the one that it held. `promote` reads etcd.

**Fix.** If a node of the standby is silent, `status` and the page read etcd too, and ask the copies again for its cut.

**Not mended.** The source's view of the standby cannot read that etcd, and keeps the gap. So does a status whose etcd does not answer
in 0.8 s. A copy that a reload takes over 5 s to open still counts as away: its disk may hang, so that "no" is the safe answer.

**Test.** `Observer.DoesNotOfferAnImageThatASilentLeaderHasPassed`, which failed with the fix taken out.

**Cost.** While a standby node is silent, one read of etcd and one more round for each look; up to 0.8 s if etcd is down as well.
