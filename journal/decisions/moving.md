# Moving and reading whole volumes

**Problem.** On cold disks whose every request takes 5 ms, a restore, a rebuilt standby node and a first copy ran at about 40 MB/s. A drill read 175 pages a second,
and `verify` had one request of 4 MiB open. Each job waited for one read before it asked for the next.

All figures are single runs of 1 GB on four cores of a shared machine (load average 20 to 210), with a link of 300 MB/s and 35 ms. The lab's three devices
run on the same four cores, where fio alone read 1,200 MB/s and wrote 520. Times include a node's start. `tidemark-lab bench bulk` repeats them.

## What each change gave

| Change | Row | Before | After |
|---|---|---|---|
| `ship::Mover`: up to 48 batches being read, delivered in order | Rebuilt node | 40 MB/s | 63 to 70 |
| The same | Restore | 38 MB/s | 36: no gain |
| A drill has the store's readers warm the cache first | Cold reads | 175/s | 4,650, against 5,730 once promoted. Other runs gave 68 to 92% of that. |
| A layer is read ahead | `promote --at`, 50,000 pages | 2,000/s | 6,800 |
| `verify`: 16 MiB read ahead, and half a second's work in one request | Three copies | 50 MB/s, its limit | 230, with the four cores 70% busy; 120 when they were shared |
| `verify --quick` | Equal sites | | 1.1 s, and under 100 kB read |
| The journal writes 16 MiB at once, and its zeroing skips ahead of a flood | Rebuilt node | 70 MB/s | 65: no gain alone |
| Long runs in steps of 24 MiB, past the cache, without that journal | Rebuilt node | 70 MB/s | 64: no gain alone |
| Both of the last two | Rebuilt node | 64 MB/s | 79 |
| Receipts for a transfer, with the tree comparer and long runs; not timed apart | Restore | 36 MB/s | 50, and 58 with the journal's change |
| A rollback's pages go past the cache | `promote --at` | 6,800/s | 6,200: within the noise |
| The first pass of the scrub goes flat out while nothing is written | Not timed alone | 64 MiB/s, its limit | 1.2 s of its thread for a GiB |
| The first comparison walks the trees | Not timed alone | 26 MB/s | Ends 4 s after the first copy |
| A first copy reads 4 MiB ahead, not 2 | Not timed alone | 55 MB/s | 45 to 56: no gain seen |

With all of them, 2 GiB in a quieter minute gave: an equal seed 130 MB/s, `verify` 224, a rebuilt node 131, a restore 87, a drill 81% of the promoted reads, and `promote --at` 7,300 pages a second.

## Wrong guesses, and the limit

Reads were not the only limit. With them in flight, samples of the receiver's kernel stacks showed three more, each near 70 MB/s, so that removing one gains nothing:

1. The journal wrote a large sync 1 MiB at a time, and in a new journal each write waited for a step of the zeroing just ahead of it.
2. The kernel throttles buffered writeback (`wbt_wait`) to a request or two, on a device whose reads are slow.
3. Each 4 MiB step of the applier waits for a sync of its intents, which on ext4 is a commit of the file system's journal.

A transfer also took the receiver's syncs for a queue on the link, and shrank its window.

We took the next limit to be that each byte is written twice. It was [the applier](#what-read-twice-and-what-was-slow).

## Choices

- **Holes are looked for inside the batch that sends them.** A hole found earlier could have been written since, and the zeroes would follow that write.
  Data may be assumed ahead, since reading a hole is harmless: blocks of zeroes are still sent as holes.
- **Small changes share a read only if no block lies between.** Gaps of up to 64 KiB were bridged before, which read up to 16 times what was owed.
- **A drill reads twice,** once to warm the cache. Starting each turn's reads together would, by arithmetic, give half the speed: a read that comes during a turn waits for two.
- **`verify` and the scrub yield to writes, not to latency.** That needs no model of the disk, but sees only its own shard.
- **A verify's place is kept in memory, by every copy.** A copy that restarted may have another disk, so it must be read again. A review found that a run which lacked a copy
  left an older place standing, past a difference that it had reported. Such a run now erases it.

## On a quiet machine

`bench bulk --volume-size 128MiB` on 32 cores, three runs of each build in turn. At this size a job's start is much of its time.

| | Before | After |
|---|---|---|
| First copy, s | 7.5 7.3 6.9 | 5.2 5.8 4.6 |
| Rebuilt standby node, s | 7.2 7.3 7.1 | 2.6 2.6 2.6 |
| Restore, s | 8.7 8.7 8.5 | 3.6 5.3 5.1 |
| `verify`; `--quick`, s | 5.8 6.1 2.7 | 1.5 1.3 1.3; 1.0 |
| MB read after 82 MB were missed | 311 305 296 | 95 169 92 |
| A drill's reads a second; 5,200 to 5,600 once promoted | 164 163 165 | 4,305 4,927 5,043 |
| `promote --at`, pages a second | 3,400 3,251 3,399 | 6,157 6,204 5,607 |

With 512 MiB, in MB/s over the whole job:

| | Before | After |
|---|---|---|
| First copy | 43 to 48 | 70 to 75 |
| Rebuilt standby node | 33 | 117 to 125 |
| Restore | 27 | 58 to 82 |
| `verify` | | 92 to 107 |

The first three now read 1.7 to 2.5 times the volume, where they had read it once.

## What read twice, and what was slow

`experiments/bulk/trace.py` gives each thread's processor time, reads and writes, twice a second. It showed:

1. **The applier read its journal back.** It took long steps only once a quarter of the journal waited, 64 MiB, and records leave memory after 32. A step that reads
   took 160 ms, and one that does not 75, so an applier that was behind stayed behind.
2. **It spent 4 ms of processor time on each MB.** A step filled three or four fresh buffers of 24 MiB.
3. **A first copy's 32 MiB in flight** must last through a round trip and two journals' syncs in a row.
4. **Starting and ending take 2.5 to 4 s,** which is over half of such a short run. So the benchmark also gives the speed *under way*, from a quarter of the bytes to nine tenths.
5. **`verify` was charged for the row before it,** whose last 200 MB were still being applied. The benchmark now waits.
6. A first copy's source reads twice because the scrub adopts the volume meanwhile, at the disk's speed. That stays: at the link's, its checksums would come several times later.

**Rooflines.** Alone on four cores, the lab's disk of 5 ms writes 790 MB/s, reads 2,500 and takes 23,600 pages a second. Each byte is written twice, so a copy can reach 395 MB/s, or the link's 300.
But the lab's disks use about as much processor time as the nodes, and a first copy fills four cores at 130 MB/s. *Slowed* rows therefore divide all speeds by three, and keep the bytes in flight:
`--disk 15ms --rtt 105ms --bandwidth 100MB/s`, so that the aim is 80 MB/s. That does not slow the disk's bandwidth.

Single runs of 768 MiB or 1 GiB, on four cores of a shared machine, with the disks' images on tmpfs:

| Change | Row | Before | After |
|---|---|---|---|
| Long steps begin at 8 MiB, pass over live writes, and use their memory again | Applier, ms for each MB | 4 | 0.9 |
| | First copy, s; GB read | 14.5; 3.5 | 12.2; 2.2 |
| | Rebuilt node | 8.4; 1.8 | 7.8; 1.1 |
| | Restore | 12.4; 2.1 | 10.1; 2.0 |
| And a copy is held back 48 MiB ahead of the applier (`store/copying.h`) | Restore, slowed: MB/s under way; MB read back | 75; 746 | 88; 8 |
| | Rebuilt node, slowed | 103 | 105: no gain |
| | First copy, slowed | 68 | 68: no gain |
| 48 MiB in flight | First copy, slowed | 68 | 94 |
| The store's readers fill the cache for `verify` | MB/s under way for each of three copies, with the cores nearly full | 297 | 392 |
| | Its one applier thread, ms for each MB | 1.4 | 0.55 |
| A comparison takes checksums that the scrub has just adopted | Equal seed of 3 × 1.07 GB: GB read; s | 5.0; 8.7 | 3.8; 8.8 |
| A rollback writes 16 MiB at a time, not 4 | `promote --at`, pages a second: of 100,000, and of 60,000 | 8,300 | 9,500 |

With all of them, not slowed, 2 GiB at a load average near 150 gave these MB/s, under way and over the whole job: a first copy 107 and 87, a rebuilt node 175 and 141,
a restore 160 and 129, and `verify` 334 and 281. **So the aim is shown only slowed,** where a size that was not tuned on, 1,280 MiB, gave 86, 100 and 91 under way.

**Limits.**

- One shard's `verify` cannot pass 1.8 GB/s, which is 72% of this disk, and its adopting 1.5 GB/s: each hashes on one thread. Both are arithmetic from processor time. Shards run side by side.
- The readers that `verify` uses have the priority of clients' reads. A source uses them only while that shard takes no writes.
- `promote --at` reads the history twice, first to check it, and does not prepare a batch while the last is written.

**Not built.**

- Writing a first copy past the journal would lift the roofline to the disk's, but the link is lower. Every reader and observer of the store would need a second way in.
- `verify` as a scrub of each copy and then `--quick` would delete the scan. But it is the one check that does not rest on the trees.
- `verify` does not read local copies. They hold no cuts, so there is no moment at which to compare them.

## A volume that is added

`source::Copier` waited for a read and a sync for each 128 KiB, and asked each time for the holes in the next 4 GiB. It now keeps 3 MiB of reads and twelve writes open, and asks once for each run.
With simulated syncs of 100 ms, five steps take under 200 ms. It was not timed on a disk. Its limit of 64 MiB/s stays, since its writes share the clients' syncs and mirrors.

## The senders that are left

One comparer serves all. `Relay` and `TransferSender` read through the one mover, but keep their own windows: one counts a partner's syncs inside a site, the other measures a link.
The source's chain reads on the applier's thread, where its saved old content is, so it cannot use the mover.

## One shard's stream

`bench bulk --in-memory --bandwidth 1250MB/s --volume-size 2GiB --pages 200000 --rows copy,drain`, once with each build. A first copy went from 151 to 225 MB/s under way, and a backlog of 4 KiB pages
from 140 to 146. The four shared cores were full, at 15 ms for each MB. **1 GB/s is not shown.** With cores to spare, the standby's loop would be the limit:
it takes 1.2 ms for a MB of a copy, which allows 830 MB/s, and 3 ms for a MB of pages.

## On a quiet machine

Three runs in turn, with the method of [the manual](../../docs/performance.md#a-terabyte). These MB/s are of the whole job, with its start and end.

| | ba243c1 | Now | MB that the receiver read, before; now |
|---|---|---|---|
| A first copy | 87 85 92 | 97 93 106 | 474 to 674; 11 to 13 |
| A rebuilt standby node | 133 132 132 | 142 140 140 | About 480 to 570; 8 |
| A restore | 75 75 74 | 118 111 112 | 759 to 768; 8 |
| `verify` | 356 319 344 | 365 351 373 | |
