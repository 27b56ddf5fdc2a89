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
The restore and the rebuild read twice the volume, probably because the applier was behind and read its journal back.

## Wrong guesses, and the limit

Reads were not the only limit. With them in flight, samples of the receiver's kernel stacks showed three more, each near 70 MB/s, so that removing one gains nothing:

1. The journal wrote a large sync 1 MiB at a time, and in a new journal each write waited for a step of the zeroing just ahead of it.
2. The kernel throttles buffered writeback (`wbt_wait`) to a request or two, on a device whose reads are slow.
3. Each 4 MiB step of the applier waits for a sync of its intents, which on ext4 is a commit of the file system's journal.

A transfer also took the receiver's syncs for a queue on the link, and shrank its window.

**The aim of 80% of the link, 240 MB/s, was not reached here.** Each byte is still written twice, so this device allows 260 MB/s at best. The next step is to let a copy
that holds no image write its volumes without the journal.

## Choices

- **Holes are looked for inside the batch that sends them.** A hole found earlier could have been written since, and the zeroes would follow that write.
  Data may be assumed ahead, since reading a hole is harmless: blocks of zeroes are still sent as holes.
- **Small changes share a read only if no block lies between.** Gaps of up to 64 KiB were bridged before, which read up to 16 times what was owed.
- **A drill reads twice,** once to warm the cache. Starting each turn's reads together would, by arithmetic, give half the speed: a read that comes during a turn waits for two.
- **`verify` and the scrub yield to writes, not to latency.** That needs no model of the disk, but sees only its own shard.
- **A verify's place is kept in memory, by every copy.** A copy that restarted may have another disk, so it must be read again. A review found that a run which lacked a copy
  left an older place standing, past a difference that it had reported. Such a run now erases it.

`source::Copier`, for a volume that is added to a running shard, still has one read open.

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
