# A restore took a copy's first image for none (N143)

**Found by** seed 95001623 of [the sweep](seeds-from-95000001.md).

**How it showed.** A source disk was lost while the standby's only copy was being rebuilt. 37 ms after that copy's first commit, `restore` planned to go without an image of the shard.
With `--yes` it would have withheld the volumes, and left the standby's image unused.

**Cause.** A copy is in step once it hears of a commit, but names its image only once it has stored the news. In between, one that had no image before answered as one that has none.
That lasts one sync, or as long as its disk hangs.

**Fix.** The plan takes such a copy for one that is starting, so the restore waits or is refused as for any silent copy. It goes by fields that 0.2.0 sends too.

**What failed.** Two first guesses blamed the oracle: that a second copy had become a local copy, and that the copy had answered before the commit. A mend for the second passed the seed.
Printing the copy's answer showed both wrong, and neither mend was kept.

**Cost.** A restore that is refused in that moment must be run again.

**Test.** `FirstImage.IsNotTakenForNoneWhileTheCopyStoresItsCommit`.
