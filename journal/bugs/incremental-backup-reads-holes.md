# An incremental backup reads empty space

**Found by** the tester of clients, on dd823161.

**How it showed.** After a growth or a trim of 3 GiB that never held data, the incremental took 9 s, and a full backup 0.5 s. Both were right.

**Cause.** `copy_volume` in `tidemark-backup` reads every changed run, and never asks which are holes.

**Fix.** It asks for the allocation too, and zeroes each changed cluster that lies in a hole. The read-back checks those in the file's tables.

**Cost.** One more listing of each volume.

**Left.** After a trim of 2 GiB it still took 6.5 s against 0.7 s, on a busy machine. Where that time goes is not traced.

**Test.** `test_an_incremental_backup_reads_no_holes`, which counts bytes and not seconds.
