# N70: freeing what `status` asked for was not enough

**Who found it.** A rerun of the earlier testers' cases, in 5 of 6 runs.

**How it showed.** After 200 MiB were written, a full standby asked for 117 MB, and then for 211 MB more.

**Cause.** A standby learns the backlog only from batches, and a full one gets none. Its last were the 48 MiB that fit in the sender's window, made
while there was no backlog yet. So it knew of 42 MB, and the source of 202 MB. The first guess, that staging took the freed space, was wrong.

**Fix.** While the standby is full, the source sends a batch without data whenever its backlog has grown by a sixteenth and 1 MiB.

**Not chosen.** Adding the source's figure in `status`: the metric, and `status --local`, would stay wrong.

**Cost.** At most 256 small batches wait in the standby's memory.

**Test.** `test_a_full_standby_asks_for_what_was_written_since_it_filled`.
