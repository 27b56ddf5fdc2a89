# A paced move at the source was slower and no gentler (N263)

**Found** by the benchmarks of release 0.3.0.

**How it showed.** Beside a move at the source, other hosts' p99 was 23 to 43 ms, where it had been 6 to 22 before moves were paced.

**Cause.** The slow writes came in spells in which the disk was slow even at the least pace. The pace made a move six times as long, and so, by our reading, made it meet more of them.

**Fix.** The source's move [is no longer paced](../decisions/fill-pace.md#the-source-is-no-longer-paced). The standby's still is.

**Test.** None, as the change only takes code away and no promise names a rate. `tidemark-lab bench move` gives the times.

**Cost.** On a steady disk, other hosts' p99 during a move is 5.6 ms in place of 3.1, for 4.4 s a GiB in place of 25.
