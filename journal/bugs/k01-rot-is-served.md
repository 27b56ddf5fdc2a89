# K1: a flipped bit is served, and copied over the good copies

**How it showed.** One flipped bit was read with no error at the source and after a promotion. An outage, a new standby
disk, a new second copy, `restore` and `verify --repair` each copied it to other nodes.

**Cause.** Volumes had no checksums.

**Fix.** Each 4 KiB has a [checksum](../decisions/checksums.md) that every reader checks, and a bad block is
[mended](../decisions/mending.md) from another copy. Those pages have the cost.

**Test.** `test_mending.py`, which has a test for each of those ways. The first steps, repeated, gave the right bytes in
both sites and left no rotten copy.
