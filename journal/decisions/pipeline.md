# Applying as a pipeline

## The problem

On 14 cold volumes of 4 TiB, a standby copy with a history took 8,500 scattered pages of 8 KiB a second, a tenth of what its disk writes. One thread did all in turn:
read the batch back, read the old content, write and sync it, sync the intents, and write one volume after the other. Staging did not drain while records rushed in.

**The limit.** The disk writes 97,000 pages a second, reads 72,000, and streams 2.2 GB/s. A page needs a read, a write, and 8 KiB each for the journal, the history and,
once the copy is behind, reading the journal back. If the device does one thing at a time, that is 35 µs, or 28,000 a second. The aim was 30,000.

## Options

| Option | Outcome |
|---|---|
| A worker for each stage | Not built. Views, repairs, checkpoints and the backlog all rely on nothing else running while they have the applier's worker. Each would need a lock. |
| A pipeline inside one long job | Not built. It fills and empties in each job, and reads of snapshots wait for all of it. |
| Save ahead at a guess, and drop that if a hold comes | Not built. The recorder might begin the hold's layer while the batch before is still being written. |
| **Stages in lock step** | Chosen. One job writes batch N, saves for N + 1 and starts the reads for N + 2, by `env::side_by_side`. Between jobs nothing runs. |

Saving for N + 1 may meet blocks that N is writing. That does no harm where the first entry counts, so only the recorder is an `EarlyObserver`.
It [went wrong once](../bugs/saved-ahead-of-a-replay.md). The price is that `scheduled()` may be three batches ahead of `applied()`.

## Measured

**One run each,** on a quiet machine of 32 cores, with the [log of checksums](../../docs/formats/checksums.md#the-log) in place. The figures from before are from another day, on five shared cores.

`apply_bench FOLDER 4194304 200000 ROLE` on ext4 is a store alone, with a journal of 512 MiB. Its runs take 4 to 11 s. Each row adds to the one above.

| Pages a second | A source | With a history |
|---|---|---|
| Batches of 8 MiB, 16 volumes at once | 31,000 | 18,600, of which two thirds were staged |
| Always past the cache, and never staged | 41,800 | 26,400 |
| Batches of 16 MiB | 44,500 | 30,600 |
| Instead 4 volumes at once, with 32 writes each | 47,600, at 8 MiB | 30,100 |
| Batches of 32 MiB, and 16 writes for each volume | | 28,700 |

A standby without a history took 21,800, nearly all through staging. On tmpfs, before old content was read side by side, a source took 68,000 and a history 40,000.

Whole groups, with the measured copy on its own XFS, one copy of one shard, and the image checked:

| | Before | Batches of 8 MiB | Of 16, and never staged |
|---|---|---|---|
| Into the volumes, of 30,000 pages a second for 30 s | 8,500, of 15,000 | 15,100 | 22,500 |
| The greatest lag in that | | 18.9 s | 8.6 s |
| An outage's 1.6 GB, until the lag is gone | 56 s | 7.1 s, or 230 MB/s | |
| The same, until it is in the volumes | | 21 s | |

The last column was measured with trial switches. The product now has those batches, and a copy that saves old content stages only if writing takes three times as long as saving.
A step of over 512 lone pages goes past the cache at once, without waiting for writeback to fall behind. The rate with all three was not measured.

**30,000 is missed.** In a group the history is also thinned meanwhile, and a copy that has fallen behind reads its journal back, which keeps it behind.
The source's slowest write in that drain took 258 ms. The stages' overlap and the volumes in parallel were not measured apart.

## Wrong guesses

- That staging helps a copy with a history whenever writing takes longer than saving. Both wait for one device, and a staged page costs it three requests for one. Even the lag was worse.
- That the applier was all of it. With the pipeline alone, a checkpoint's tree pages still doubled the device's requests, and a group took 8,200 on a busy machine.
- That paced writeback suits staging. A step of 8 MiB took 34 ms with it, and 17 with a sync, on a busy machine.

## Old snapshots

A read asked every later span's index, even once it was covered. Now it stops there, and a reader builds a Bloom filter of each index that it asks often.
Storing the filters would change the format, and keep memory for spans that nobody reads. The recorder's own lookups, in up to 16 spans for each page, use them too.

| Later points | Reads a second, before | Read calls for each | Now | Read calls |
|---|---|---|---|---|
| 0 | 13,500 | 4 | 12,600 | 4 |
| 288 | 824 | 593 | 32,500 | 5 |

That load overwrites every block within 28 points, so it shows mostly the early stop. Only a unit test shows the filters alone.

## Threads and memory

Workers of one name borrow their threads from one pool. With 40 shards on tmpfs, an idle host had 82 to 150 threads in place of 742, and a standby node 120 to 135 in place of 538.
What is left are shards that wake at the same cut.

After a drain, `malloc_trim` gave back a third, and half of a standby's memory was the window of references. Now an idle channel frees that, and an idle node trims its heap.
With 16 shards a host went from 982 MB to 418, and a standby node from 1,290 to 206. What the host still holds was not traced.

The stores of a node share 128 MiB of logged checksums and 192 MiB of batches, evenly among those that are using them (`NodeShare`). By arithmetic, 40 busy shards could take 1.3 GB and 1.9 GB of those.
The queues of the link and of mirrors are still bounded for each shard alone.

## Not done: an idle copy's writes

It writes 102 kB a second. The superblock is only 36 of them. The rest is the journal's note of each empty cut, which must be durable before the cut is offered.
To spare that, the site's record would have to say at which cut each shard last changed, so that a copy could prove after a crash that it holds the committed one.
