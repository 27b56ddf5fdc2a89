# Checksums at rest

0.1.0 served a flipped bit, and an older or empty file in a volume's place, with status OK. An
outage, a new standby disk, `restore` and `verify --repair` each copied the bad bytes over good ones.
[The format](../../docs/formats/checksums.md) says what was built. This is why, and what it costs.

## Where they lie

| Option | Why not |
|---|---|
| Beside each block, in the volume | The volume must stay a raw image, and may be the customer's own device. They would also go back with it. |
| A flat file | It vouches for itself: put back with its volume, every block passes. |
| A flat file with a generation in each page | Something must say which generation each page should have. In memory that follows the size of the volume, and on disk it is a tree. |
| **A hash tree, its root in the superblock** | Chosen. Two fixed slots for each page need no allocator, and an entry can stand for a whole subtree, so a hole of 16 TiB is one entry. |

`experiments/checksums/layouts.cc` measures the sizes and places apart from the store. A flat file stands
for the tree, whose leaves cost the same requests. ext4 on a virtual disk, 32 cores that ran nothing else,
random bytes, three runs given as a range. The cache was dropped before each phase and no page of 8 KiB is
touched twice, so the volume is as cold as one far larger than memory. Thousands a second, and KiB read and written for each:

| One page in each 2 MiB of 40 GB | One read | 32 reads | KiB | Writes of 8 KiB | KiB | Of 2,700 bytes | KiB |
|---|---|---|---|---|---|---|---|
| No checksums | 10–13 | 62–74 | 8 | 34–36 | 0, 8 | 35–40 | 4, 4 |
| **8 bytes for 4 KiB, apart** | 9–11 | 43–47 | 12 | 16 | 4, 12 | 13–18 | 8, 8 |
| 4 bytes | 9–13 | 48–55 | 11 | 16–18 | 4, 12 | 13–20 | 8, 8 |
| 32 bytes | 10–13 | 51–57 | 12 | 17–18 | 4, 12 | 16–17 | 8, 8 |
| 8 bytes for 16 KiB | 8–12 | 47–57 | 18 | 12–14 | 19, 11 | 13–17 | 19, 8 |
| 8 bytes for 64 KiB | 6–7 | 28–31 | 65 | 8–10 | 65, 10 | 11 | 65, 6 |
| 8 bytes beside each 4 KiB | 10–15 | 66–74 | 12 | 15–19 | 12, 12 | 26–29 | 8, 8 |

| Packed into 330 MB | One read | 32 reads | KiB | Writes of 8 KiB | KiB | Of 2,700 bytes | KiB |
|---|---|---|---|---|---|---|---|
| No checksums | 11–18 | 64–83 | 8 | 36–40 | 0, 8 | 42–45 | 4, 4 |
| **8 bytes for 4 KiB, apart** | 9–13 | 69–81 | 8 | 27–33 | 0, 8 | 31–35 | 4, 4 |
| 4 bytes | 11–14 | 72–81 | 8 | 28–32 | 0, 8 | 16–37 | 4, 4 |
| 32 bytes | 12–14 | 73–83 | 8 | 28–30 | 0, 9 | 25–35 | 4, 5 |
| 8 bytes for 16 KiB | 12–14 | 78–90 | 13 | 17–19 | 14, 8 | 24–25 | 14, 4 |
| 8 bytes for 64 KiB | 8–10 | 84–105 | 20 | 10–12 | 33, 8 | 12–13 | 33, 4 |
| 8 bytes beside each 4 KiB | 10–15 | 69–88 | 10 | 18–23 | 11, 12 | 30–34 | 8, 8 |

- The size of an entry hardly matters: a cold request costs one page of checksums either way. Both 4 and 32 bytes
  read faster than 8 in the first table with the same requests, so the order of the rows moves a figure by a fifth.
  A block is accepted from a peer on its checksum alone, so 4 bytes are too few.
- A larger block makes every write read first. It is worse for writes of a page, and gains only where a deep
  read's neighbours will be wanted.
- Beside the block is the fastest in the worst case, by half for deep reads and small writes, and slower for
  pages once the checksums are cached. That is the price of a raw image.

## What they cost

`volumes_bench` (its head says how to run it), built at the commit before checksums and after.
200,000 pages of 8 KiB on ext4 on a virtual SSD; 32 cores that ran nothing else; three alternating
runs, given as a range. The cache was dropped and no page is touched twice, so the volume is wholly
cold. *Dense* packs the pages into 1.6 GB, where the checksums soon are cached. *Spread* puts one in
each 2 MiB of 400 GB, so that every request has a cold page of checksums to itself: the worst case.

| | Before | Dense | Before | Spread |
|---|---|---|---|---|
| One read at a time, p50, ms | 0.12–0.17 | 0.13–0.20 | 0.14–0.20 | 0.21–0.30 |
| 32 reads at a time, thousands a second | 49–78 | 35–44 | 30–39 | 20–34 |
| KiB read for each | 8.0 | 8.0 | 8.0 | 12.0 |
| Writes of 8 KiB, thousands a second | 19–28 | 28–32 | 22–27 | 15–18 |
| KiB written for each, with the journal's | 16.1 | 17.3 | 16.1 | 20.6 |
| Writes of 2,700 bytes, thousands a second | 6.6–9.8 | 22–29 | 6.2–10.1 | 16–22 |
| KiB written for each | 6.7 | 10.2 | 6.7 | 13.6 |

Small writes got faster because the kernel used to read each block for them, one at a time. The
applier now starts all of a batch's reads at once.

Deep reads of the dense volume fell by a third, and the checksums were not the cause: the tables above show no loss
there. `perf` showed the loop to be the limit. Its try at the cache submits the read to the device, and it then wakes
a thread, which with 32 threads in place of 4 was nearly always asleep. Thousands a second, 32 at a time:

| | 9aac231 | A thread for each | Four threads for reads already started | No try while 4 reads wait |
|---|---|---|---|---|
| Load average 26, five runs | 45–57 | 30–52 | 45–54 | |
| Quiet, six runs | | 46–58 | 39–52 | |
| Load average 65, six runs | 46–60 | 42–55 | | **53–72** |

Four threads looked like the cure on the busy machine, lost on the quiet one, and were taken back (commit f5b115e).
Having the loop start the read of the checksums too made the spread volume slower still. What holds is to take the
submitting off the loop. A read's median rises from 0.1 to 0.4 ms against 9aac231 at that depth, where half of them
used to be answered at once while the rest waited.

On the lab's device, with 1.5 ms for each read, write and flush (single runs, on a busy machine, 60,000
spread pages):

| | Before | After |
|---|---|---|
| One read at a time, p50, ms | 1.79 | 1.89 |
| 32 reads at a time, a second | 16,900 | 16,600 |
| Writes of 8 KiB, a second | 7,000 | 5,300; 9,200 with a page in each 16 KiB |
| Writes of 2,700 bytes, a second | 470 | 5,500; 9,800 with a page in each 16 KiB |

**That misses 13,500 uniformly random writes a second.** Reads are no longer the limit. The kernel
throttles writeback to about 24 requests in flight there (fio: 16,000 buffered writes a second, and
42,000 direct), and a spread write costs two. Direct writes with a deep queue, or keeping changed
checksums in a log across many checkpoints, would be next. Neither was built; [staging](staging.md#the-applier) says what was.

Writeback was first started from the applier, which spent half its time blocked in that call: 3,900
and 3,500 writes a second in the last two rows. It has a worker of its own now.

## A partial write, and its replay

After a power cut, a block that was written in part matches neither its old checksum nor, if the write
was torn, its new one. Taking a checksum of what is there would bless rot in the rest.

- A linear checksum can be updated from the old and new bytes of the part. But a replay no longer has the old bytes.
- Excusing every block that the journal touches fails twice. Records that were never applied may be truncated, and two halves that were folded into one write may be replayed apart.
- Writing every block twice is exact, and adds half to the bytes written.
- **An intent log**, synced once for each batch, holds only the ranges of whole blocks, and the bytes of partial ones. Chosen. The sync took 6 ms for each 2 MiB on the slow device.

The first recovery laid each logged piece down again in order. A rollback to a past cut writes behind
the journal, so nothing replayed the whole block that had followed a piece, and the piece won. Two
tests of promotion into the past found it.

For the same reason a rolled-back block had no checksum after a crash, until the scrub adopted what it found. The
simulator flipped a bit there while the node was off, and the wrong byte was shipped. A repair's or a rollback's
intent now carries each block's checksum, so a block that the crash caught is bad, and never unknown.

## Marks

A block that no copy can mend must cross the link, and be saved by the history. A new kind of record
would have touched the journal, staging, the backlog, the link, mirrors, the history and restore, and
any one of them could have dropped it. So a mark is content, bound to its place, and no format changed.

The price is that a few bytes of a mark cannot be told from data. The guess was that this needed a
freak. With writes at any byte, the simulator had such scraps served or committed in 4 of 200 seeds that
all struck volumes. The first answer was to guess: widen the ends of a mark, and take 8 bytes at the end of
a write for one. That still left about 1 seed in 300, and for a while the sweep was wrongly narrowed to aligned
writes. What holds is a rule with no guess in it: a cell is never cut. Extents that may carry a mark are
rounded out to cells, and every place that lays one content over another keeps a cut cell marked. With the guesses deleted,
1,500 seeds that all struck volumes, cut the link and wrote at any byte gave no wrong byte. A new place that cuts
content must keep the rule, which a flag beside the data would not have needed.

## Finding data

`SEEK_HOLE` walks every extent up to the next hole, and was asked for each 256 KiB. Data is now found
from the checksums, which it must be anyway, or an emptied file would ship as zeroes. For blocks that
have none, `FIEMAP` lists 64 extents first, and `SEEK_HOLE` is asked only if a hole is among them.
Microseconds for each call across a full file, in three runs on a busy machine:

| | Before | After |
|---|---|---|
| XFS, 32,000 extents | 4,100–4,800 | 23–33 |
| ext4, 8,200 extents | 1,800–2,300 | 17–26 |
