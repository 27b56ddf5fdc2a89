# Points and snapshots that `promote --at` had discarded came back

**Found by** a review, on real processes.

**How it showed.** A standby copy was away during the promotion, or could not go back. Within seconds of its return, the owner had regained later points and a later snapshot from it.
They read as the discarded data, so a `rollback --at` could have brought that back. The live volumes were right.

**Cause.** Only a copy that went back ended what the promotion undid. One that was rebuilt kept its history.

**Fix.** A source's second copy ends them whenever it begins to follow an epoch that went back. That needs nothing durable, since every start repeats it.

**What failed.** The first attempt ended them where going back fails. A copy that was behind never gets there: it gives up its image at one of two other places.

**A second route.** The list of regained points was rewritten up to 250 ms after the promotion had ended some, so a crash brought them back. The promotion now waits for that write. This has no test.

**What remains.** Only the present epoch's record is consulted, so a copy that also misses the next change of epoch keeps them.
If the promotion went back into an earlier epoch, and the copy has no point of that leader's term, it ends only those of the last epoch with a higher number.

**Test.** `RegainedPoints.NoneThatAPromotionUndidComesBackFromACopyThatCouldNotGoBack`.
