# The chain of cycles by reference

## The problem

A node with fourteen 16 TiB volumes must remember 50 million scattered writes in 256 MiB, in exact
byte ranges, as up to 128 cycles. For each write the applier must find out, 100,000 times a second,
whether any cycle still needs the old content.

## Choices

| Question | Options | Chosen |
|---|---|---|
| The set | A bitmap of 4 KiB blocks is 7 GiB for these volumes, and sends a 2.7 KB write as 4 or 8 KiB. A tree node for each extent is about 64 bytes, or 3 GiB. (Arithmetic; neither was built.) | Leaves of up to 768 bytes of gap and length varints, each with a unit of 1, 512 or 4,096 bytes. |
| Which cycle holds this byte? | One map tagged by cycle needs one lookup, but reading a cycle scans them all. (Not built.) Searching 128 sets costs over 1 µs each. | A Bloom filter for each cycle. |
| Save space | A ring frees in the order of writing, but cycles are delivered oldest first and saves for all of them interleave. | Segments owned by one cycle, freed by reference count. |
| A late cursor after a merge | Uniting at once would forget which extents the cursor speaks of. | Cycles that were being read stay apart until the next read. A restart uses the same path. |
| `base` after a crash | Logging every commit costs a sync for each checkpoint when all is well. | Log nothing while there are no sets. A gap between the log and the checkpoint can only be committed records. |

## Measurements

`ninja -C build backlog_bench && build/src/storage/backlog/backlog_bench FOLDER WRITES pages|bytes`.
Writes are uniform over 224 TiB, the worst case for memory: `pages` are aligned 4 KiB, `bytes` are
2,700 bytes at any offset. A cycle closes every 20,000 writes and the log syncs every 100,000. The
volumes are imaginary; the log is on ext4. One run each, on one core of a 32-core AMD EPYC virtual
machine whose load average was 19 to 41. After the restart, one write in 1,000 is checked to be covered.

| Writes | Time | Writes/s | Longest batch | Peak resident | Peak log | Restart | Bytes to send for each write |
|---|---|---|---|---|---|---|---|
| 5 million pages | 22.8 s | 220,000 | 0.02 s | 47 MiB | 25 MiB | 5.3 s | 4,095 |
| 50 million pages | 414 s | 121,000 | 8.7 s | 227 MiB | 255 MiB | 67 s | 4,094 |
| 5 million bytes | 33.0 s | 152,000 | 0.03 s | 64 MiB | 38 MiB | 5.5 s | 2,699 |
| 50 million bytes | 570 s | 88,000 | 12.6 s | 239 MiB | 347 MiB | 10.9 s | 6,424 |

These runs predate the snapshot after coarsening (below). With it, and less load on the machine, the
5-million runs took 17.2 s and 28.2 s.

Unaligned writes had to be coarsened at 50 million, and fell below 100,000 a second. Ten times the
writes took 17 to 18 times as long, which misses the goal of ten. Half of the profile is
searches of sets whose filter said yes wrongly, and those grow slower as the sets leave the cache.
Merging all cycles held the applier for seconds, and a restart replays every insert and fold.

The first filter had 8 granules a word and was probed write by write: 186,000 and 121,000 writes/s
for 5 million. Six granules a word, probed a cycle at a time, gave the figures above.

## On a real node

`TMPDIR=/dev/shm tidemark-lab bench outage --writes N`: one host, fourteen volumes of 16,383 GiB, an
8 MiB journal, the link down. Writes are 4 KiB over NBD, uniform, and never to the same block, so
`saves` stayed empty. 99 in 100 write zeroes, since 50 million real pages do not fit the machine.
They go in batches of 500 as fast as the node answers, and the longest write is the longest batch.
One run each, on tmpfs, on the same machine at a load average of 39 to 56. Every run's data, and a
sample of its zeroes, read back right; "drained" runs were read at the standby after a failover.

| Merge | Writes | Time | Longest write | Peak resident | Change log | Drained in |
|---|---|---|---|---|---|---|
| At once (35a571d) | 5 million | 48 s | 0.08 s | 83 MB | 27 MB | 15 s |
| At once | 50 million | 653 s | 12.8 s | 303 MB | 170 MB | Not tried |
| In slices (6e57bd7) | 5 million | 50 s | 0.04 s | 83 MB | 27 MB | 19 s |
| In slices | 50 million | 623 s | 0.15 s | 297 MB | 270 MB | Not tried |
| In slices | 50 million | 628 s | 0.23 s | 303 MB | 270 MB | 134 s |

The node always had 18 files, and its journal stayed at 8 MiB. The 623 s run had an
earlier form of the change, which could still compact the log during a merge.

The stall was real: at the memory bound the cycles were united and a snapshot written, the journal
filled, and writes waited. Now the merge is logged as a withdrawal, which frees the filters at once.
The sets are then united in order, 32 extents for each later write and a larger slice for each cycle
(`merger.h`). Without the snapshot the log is larger.

- Saving for a cycle during the merge would mean searching 128 sets without filters. Instead a write
  withdraws it again, so no cut is kept until the merge ends or a reader starts.
- Slices for writes alone would have let a quiet shard merge for hours, and gain a set each cycle.
- A test showed that the drop in memory could set off a compaction, which finished the merge at once.

Still missed:

- Ten times the writes take 12.6 times as long, not ten. The small run is bound by the NBD loop.
  In the large one the applier fills a core too, and two thirds of that is probing filters and
  searching sets.
- The larger of the standby's nodes peaked at 2.2 GB while it took in the 50 million, against 59 MB
  for 5 million. The cause has not been traced.
- A reader that starts during a merge finishes it at once. That wait has not been measured.

## Coarsening in slices

With merges in slices, `backlog_bench FOLDER 50000000 bytes` still stalled for 11.5 s, to coarsen.
Coarsening is now a merge of the one open set, which widens each slice. The grain comes from
coarsening a sample of 512 leaves, and is logged, so a replay needs no snapshot. Logging each bridged
gap as an extent would have needed no new kind of change, but added some 160 MB to the log (arithmetic).

One run each, side by side on tmpfs, at a load average of 65 to 95, which nearly doubled all times:

| Coarsening | Time | Longest batch | Peak resident | Peak log | Bytes to send for each write |
|---|---|---|---|---|---|
| At once | 992 s | 20.6 s | 285 MiB | 231 MiB | 6,358 |
| In slices | 983 s | 1.7 s | 286 MiB | 350 MiB | 6,450 |

The 1.7 s was not traced. Compacting the log still writes a whole snapshot at once, and delivered
sets are still coarsened at once.

## What the model test found

- With every boundary next to a cycle being read, a fold voided the reader's cursor. The reader fell
  back to a marked cycle that it had finished, and wrote that over newer data. Such a fold now takes
  the oldest boundary.
- Coarsening was logged as "shrink to N bytes". A replay has no saves or filters, so it merged less,
  and later changes named the wrong cycles. Only 1 seed in about 350 showed it, none of the first 300. The
  first guess, frames left in the page cache by a failed sync, was wrong, though that hole is now
  closed too. Coarsening is now followed by a snapshot.
- A delivery splits a set, which passed a 2 KiB memory bound by one leaf. Running the whole shrink
  there withdrew the cycle being sent; now only the delivered sets shrink.

After these, 6,000 further seeds passed.
