# An incremental backup reads empty space (N86)

**Found by** the tester of clients, on dd823161.

**How it showed.** After a growth or a trim of 3 GiB that never held data, the incremental took 9 s, and a full backup 0.5 s. Both were right.

**Cause.** `copy_volume` in `tidemark-backup` reads every changed run, and never asks which are holes.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_an_incremental_backup_is_no_slower_than_a_full_one`, expected to fail.
