# A shard stopped for lack of space with 70 GB free (N168)

**How it showed.** After 150,000 scattered first writes to sparse volumes on ext4, a sync failed with `No space left on device`. With such writes
[on 72 machines](../measurements/where-the-time-goes.md), four copies stopped that way with 16 GB free, and the standby nodes' time in the kernel grew 2.5 times.

**Cause.** Around each write into a hole ext4 sets up to 8 MiB aside for that file. Neither `df` nor `du` shows it; `/proc/fs/ext4/DEVICE/mb_groups` does.
So 4,000 pages claim a disk of 32 GiB. From then on each allocation searches the groups in vain and takes some space back: `ext4_mb_new_blocks` had 52% of the writer's time, and 9% after the fix.
Since Linux 6.0 it tries that only a few times (commit 80fa46d6b9e7), and each other writer takes as much of the freed space as it can. That this race makes the error is our reading; we did not trace it.
Without Tidemark, eight threads met it twice in 99,328 pages, with 97% of the disk free. Five more such runs did not.

**A wrong turn.** That was the first guess too. It was dropped because small fresh file systems never failed, which showed only that ext4 usually gets the space back.

## What a program can do

`experiments/first-writes`, on Linux 7.3, two cores of a crowded machine, and a fresh file system of 32 GiB on a loop device in memory. Sparse files of 1 TiB, pages of 8 KiB, and a sync after 64.
Each row is one run of a few seconds, with 59,392 pages unless it says otherwise. The times are the writers' own in the kernel, for a page.

| Scattered pages | First write, µs | Pages a second | Overwrite, µs | Used; set aside, MiB | Extents |
|---|---|---|---|---|---|
| ext4, as it was | 72 | 21,200 | 10.7 | 465; 31,985 | 59,650 |
| **`fallocate` a lone page first** | 34 | 33,900 | 12.3 | 465; 0 | 59,392 |
| The same, just before the sync | 37 | 34,300 | 13.1 | 465; 0 | 59,392 |
| `fallocate` 64 KiB around it | 40 | 31,200 | 13.8 | 3,715; 0 | 163,280 |
| Close and open after each sync | 39 | 33,500 | 11.0 | 465; 0 | 59,392 |
| Past the cache, 99,328 pages: as it was | 64 | 22,600 | 8.0 | 778; 31,669 | 99,856 |
| **With `fallocate`** | 24 | 40,800 | 8.6 | 778; 0 | 99,328 |
| XFS, as it was | 33 | 34,700 | 12.8 | 465 | 59,392 |
| XFS with `fallocate` | 35 | 31,000 | 12.9 | 465 | 59,392 |

Closing works only for a file's last writer, and one sync of 4,000 pages still claims everything. Reserving before the sync misses what the kernel writes back by itself. XFS needs nothing.

The first draft reserved every hole of a large file. But what ext4 sets aside keeps a file in order, and costs nothing while there is room:

| ext4: µs for a first write; extents | As it was | Every hole | Lone pages only |
|---|---|---|---|
| Logs, 59,904 pages | 9.5; 50 | 17.3; 627 | 9.5; 149 |
| At random within 2 MiB, then the next, as the mail load writes | 22; 552 | 27; 59,904 | 22; 4,579 |
| At random over four files of 128 MiB, until they are 86% full | 13; 8,701 | 14; 56,296 | |
| Scattered over 16 files of 8 GiB, on a disk of 256 GiB | 28; 99,328 | 33; 99,328 | |

## Fix

`os/first_writes.h`. On ext4 a write first reserves exactly its own range if all of these hold:

- It is lone: its 8 MiB of the file have had under 32 writes lately, and it does not continue a run of that many.
- The file has 1 GiB or more, and the holes of all such files that this process writes exceed the disk's free space. A disk that can hold its volumes keeps ext4's order.
- The range has a hole. Asking costs a lone overwrite 1 to 2 µs.

In a lab on a quiet machine of 32 cores, with Linux 6.18: three hosts and two standby nodes, each on a lab's ext4 device of 64 GiB, with six volumes of 1 TiB. What was written fits in memory.
`scatter.py` offered 8,000 pages a second for 30 s, and then the same pages again. One build ran with the fix off and on in turn. All runs held the rate, none met the error,
and the first pass read back right at the source. The standby's image was not read.

| Three runs each | First writes: before | After | Overwrites: before | After |
|---|---|---|---|---|
| The source nodes' kernel time, µs a page | 348, 346, 354 | 246, 245, 244 | 237, 238, 232 | 235, 240, 224 |
| The standby nodes' | 413, 399, 427 | 127, 123, 124 | 151, 155, 137 | 136, 160, 145 |
| A write's p50, ms | 1.7, 1.5, 1.6 | 1.5, 1.4, 1.3 | 1.3, 1.3, 1.2 | 1.4, 1.4, 1.3 |
| p99 | 49, 23, 27 | 64, 35, 30 | 13, 9, 7 | 26, 38, 20 |
| p99.9 | 152, 48, 50 | 106, 47, 42 | 29, 18, 18 | 39, 60, 33 |
| The slowest | 254, 80, 72 | 133, 68, 56 | 56, 27, 28 | 51, 75, 50 |

**The p99 was worse in every pair, for overwrites two to four times, and we do not know why.** Overwrites reserve nothing and took no more kernel time. A guess is that the pages now lie side by side on the device,
which changes how their writeback meets the journal's syncs. The next step is the same run on XFS and on a real disk. The 72 machines were not run again.

**What it costs and leaves.** A volume that is filled at random on an overbooked disk gets an extent for each page, as it does on XFS.
Bursts of over 32 writes that each go to a new place still claim 8 MiB each. Two nodes on one file system do not count each other's holes.

**Tests.** `tests/disks/test_first_writes.py`: 500 pages had 4.2 GB set aside before the fix. `FirstWrites.*` has the three conditions. No test provokes the error itself, which is too rare.
