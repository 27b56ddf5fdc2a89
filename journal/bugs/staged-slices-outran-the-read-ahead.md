# A standby with a history read old content one page at a time

**How it showed.** Two of eleven drains with a history took over twice as long as the others. Later, after a drain of 100,000 pages onto disks of 5 ms,
a trace showed the second copy's applier reading 2 MB a second and writing nothing, for 150 s.

**Cause, by reading.** At a commit, observers see what is staged in slices of 16,384 extents. The history starts reading only the first 16 MiB of a slice, so it waited for each of the others.

**Fix.** A slice has at most 16 MiB.

**Test.** `LongRuns.StagedOnesAreShownInSlicesThatAnObserverReadsAhead`.
