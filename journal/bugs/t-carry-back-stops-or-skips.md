# A carry-back stopped for good at a bad block, and passed over a database that had gained a volume

**Found by** the tester of the rejoin's fixes, on 5aa3a74: the first in 4 of 4 runs, the second in 3 of 3.

**How they showed.** With three rotten bytes at the old source, `rejoin` overwrote the promoted site's image up to that block and failed,
each time. What was left was a mix of two moments. And if a withheld database had gained a volume that the old source never served,
`rejoin` exited 0 without naming it, and overwrote the last writes. They were left only in `salvage`.

**Causes.** The carry-back took a bad block for an error. And a volume that the old source lacked made the database "not whole", which
meant "nothing to carry back".

**Fixes.** A bad block crosses as a mark, so that block alone reads as an error. A database of which sound shards have some volumes,
and not all, is refused by name.

**What failed.** The first refusal advised taking the new volume out again, but `reload` refuses that while there is no standby.

**Tests.** `test_a_bad_block_does_not_end_a_carry_back` and `test_a_database_that_has_gained_a_volume_is_not_passed_over` failed without the fixes.
The first finder's script now ends with "cannot tell", since it reads that block.
