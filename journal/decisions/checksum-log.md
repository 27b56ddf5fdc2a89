# Checksums wait in a log

**Problem.** On 14 cold volumes of 4 TiB, nearly every scattered page has a leaf of checksums and a parent to itself. Each checkpoint read those one at a time, wrote both twice,
and had their digests written again. It took the volumes in turn, and freed the journal only at its end. So writes stopped for 6 to 13 s (N166), and a page cost the disk 5 to 7 times its bytes.

## Where changed checksums go

Only the last was built. The others were ruled out by arithmetic.

| Option | Why not, or why |
|---|---|
| Only read ahead, and merge volumes side by side | It ends the long stops, but a page still costs five writes. It is part of what was built. |
| Keep the intents, which already name the blocks | They have no checksums for whole blocks and no twin, and a checkpoint could no longer end them. |
| Sorted runs on disk, merged level by level | Only this spares the leaf when writes are even over 56 TiB: 29 million leaves need 150 million waiting pages to share each five ways. A cold read would take a third request, or 360 MB of filters. Each run would need its own twin and healing. |
| A log for each volume | Two more syncs and descriptors for each volume, at every checkpoint. |
| One log for the store, all of it also in memory | Reads need no new path to the disk. Memory can write the log again at any time, which both compacts and mends it. |

**The limit.** The log holds a million runs, which is 4 GiB of distinct pages. Beyond that each new page had an old one merged, for one read and two writes, until [the tree got buffers](checksum-buffers.md).

**Pages name the one before, and the superblock the last.** With hashes that chain forwards, a page from a failed try could pass in one twin and hide the right one in the other.

**A lost page loses the volumes' checksums.** Falling back on the tree would be worse than that: a newer block would count as bad, and be mended back to its old content, or to zeroes.

**Comparisons** lay the log over each leaf and hash that, so a copy whose checksums are in the log equals one that has merged them. Calling those leaves unknown would have sent up to 2 GB of digests.

**The allowance** of two pages a second keeps small stores on both paths. Of 16 of the simulator's seeds, 7 wrote the log ten times or more.

## What it gained

`tidemark-lab bench cold --duration 30s` on a quiet machine: the host on 8 of 32 cores, three shards mirrored, a loop device with direct I/O on a virtual disk, 280,000 places. Each cell is one run, and every
image passed. The squeeze drops the pages above the leaves too, which is harsher than the runs that found N166. The applier was still the one before its pipeline.

| | Offered 20,000 pages/s: held, p99.9, slowest | Flat out: pages/s, slowest |
|---|---|---|
| Before, XFS | 5,508; 34 s; 34 s | 4,940; 23 s |
| After, XFS | 19,991; 60 ms; 82 ms | 18,893; 33 ms |
| After, ext4 | 19,998; 89 ms; 108 ms | 20,123; 25 ms |
| nbdkit, XFS | 18,143; 2.9 s; 2.9 s | 23,161; 27 ms |
| After, XFS, 840,000 places, 45 s | 18,455; 3.4 s; 3.5 s | |

Flat out has 128 writes in flight, which each took 6 ms; the 20,000 had up to 1,024. With no squeeze, the disk wrote 5.21 bytes for each at 500 pages a second and 4.37 at 10,000, where earlier runs on
another machine had 6.6 and 5.2. The log, the read-ahead and the parallel syncs were not timed apart.

**The last row is the one that a busy terabyte meets.** The log filled after about 28 s, the journal took the excess, and then writes were slowed. By the count of requests, only about 6,000 pages a second reached the volumes
from then on. That rate was not measured by itself. Merges write through the cache and wait for two syncs, while the applier waits for them: writing leaves past the cache is the next thing to try.

**A surprise.** XFS reserves space after a write past a file's end, and keeps what the next write skips. The spares of sparse volumes took 3.6 GB for 0.5 GB of pages, until new pages were allocated first.

## Slowing writes down

Once the journal is half full and waits for the volumes, `Pacer` spreads the room that is left over the time that room has lately taken to come back. A fixed time would either throttle a
quick disk with a small journal, or let a slow one fill it. Counting only the time since the last checkpoint lets the rate fall with its square within each.
It is off while the disk is full or the journal is pinned, since whoever ends those waits acts on a full journal.

With a disk of 20 ms, a journal of 64 MiB and 512 writes in flight for 20 s, no write was answered in 12 of 25 seconds before, and the slowest took 10.5 s. After, every second had at least 303, and the slowest took 1.2 s.
Each is one run on a busy machine.
