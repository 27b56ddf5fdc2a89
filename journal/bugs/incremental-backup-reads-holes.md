# An incremental backup reads empty space

**Found by** the tester of clients, on dd823161.

**How it showed.** After a growth or a trim of 3 GiB that never held data, the incremental took 9 s, and a full backup 0.5 s. Both were right.

**Cause.** `copy_volume` in `tidemark-backup` reads every changed run, and never asks which are holes.

**Fix.** It asks for the allocation too, and zeroes each changed cluster that lies in a hole. The read-back checks those in the file's tables.

**Cost.** One more listing of each volume.

**The second cause** was traced by a later tester of clients. qemu makes a table of 4 KiB for each 2 MiB that is zeroed, so a backup after a trim of 64 GiB had not ended in 40 s.
A zeroing of 2 MiB or more is now narrowed to where the earlier backup has data. The read-back still checks the whole range, through the chain.

**What failed.** Narrowing every zeroing failed the test that a file holds exactly the changed blocks. Short ones cost little, so they stay.

**Tests.** `test_an_incremental_backup_reads_no_holes` and `test_an_incremental_backup_keeps_no_tables_for_trimmed_free_space`. Both count bytes.
The second replaces a known-bug test that compared seconds, and so failed on a busy machine too.
