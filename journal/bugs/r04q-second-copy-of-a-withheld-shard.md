# R4q: a promotion forgets the second copy of a shard that its cut lacks

**Found** by the tester `break3`, 2 runs of 2. The owner's disk was lost just after `promote --image newest`. `restore --yes` said that there was no image, and the
blank shard then overwrote the second copy, which had all of it. With the disk lost 15 s later, the restore was whole.

**Cause**, by reading. `Receiving::cut_to_promote` gives such a second copy no cut, so its image is cleared until it commits a cut of the new epoch.

**Open.** No fix has been tried. R4p has the same root: the epoch does not say which cut of such a shard was promoted.
