# R4q: a promotion forgets the second copy of a shard that its cut lacks

**Found** by the tester `break3`, 2 runs of 2. The owner's disk was lost just after `promote --image newest`. `restore --yes` said that there was no image, and the
blank shard then overwrote the second copy, which had all of it. With the disk lost 15 s later, the restore was whole.

**Cause**, by reading. `Receiving::cut_to_promote` gives such a second copy no cut, so its image is cleared until it commits a cut of the new epoch.

**Fix.** That copy is promoted at its own last image, as the owner is, and keeps it until its first cut, so a restore can pull it. It still compares with
the owner, and [sets aside](r04p-blank-copy-is-promoted.md) what differs. An owner that came back empty before anyone had heard of its run used to found the shard anew.
It now counts as lost.

**Tests.** `Outsider.ItIsRestoredFromItsSecondCopyJustAfterAPromotion` and `Outsider.AnOwnerThatReturnsEmptyWaitsToBeRestored`.

**Cost.** Such an owner needs `restore --yes` even if no copy has an image.
