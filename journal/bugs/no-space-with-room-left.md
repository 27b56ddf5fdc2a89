# A shard stopped for lack of space with 70 GB free (N168)

**How it showed.** After 150,000 scattered first writes to sparse volumes on ext4, a sync failed with `No space left on device`. On 72 machines with such writes, four copies stopped that way with 16 GB free,
and the nodes' time in the kernel more than doubled.

**Cause.** For each write into a hole, ext4 sets up to 8 MiB aside for that file. Neither `df` nor `du` shows it; `/proc/fs/ext4/DEVICE/mb_groups` does. On Linux 7.3, 1,000 scattered pages of 8 KiB took
8,352 MB from the allocator. Once all is set aside, each allocation must first take some back. That it then sometimes gives up is our reading of the failure: the error itself was never provoked at will.

**A wrong turn.** That was the first guess too. It was dropped because small fresh file systems never failed, which tested only whether ext4 takes the space back.

**Fix.** Before it writes into a hole of a file of 1 GiB or more on ext4, the node reserves exactly that range. The same 1,000 pages then took 8 MB, and 37 µs of processor each instead of 49.

**Test.** `test_ext4_sets_no_space_aside_around_scattered_writes`.
