# The spool: a sequential log in front of cycles by reference

## The problem

Version 0.1.0 kept every backlog by reference, and all its figures came from volumes in the page
cache. An independent stress test on cold volumes found four faults of that design:

- With 1.5 ms a read, one at a time, a host that wrote 13 MB/s shipped 9 MB/s and never caught up.
- A restart lost the saved content and so every cut. The lag peaked at 0.6 to 0.8 of a burst's length.
- Saved content filled the disk, and the job that could have freed it queued behind the step that
  waited for space.
- A trim of 1 GiB saved all that it covered in one step, and held writes for 42 s.

## The shape

| Question | Options | Chosen |
|---|---|---|
| What rests on the log? | If it replaced the chain for its stretch, giving its space back would mean reading it all first, on a full disk. | Nothing. The chain lists the same extents, in sets that need no saves. A reader that comes to the chain for them merges them back. Damage, a lost sync and a full disk all end in one path: drop it. |
| Store batches as sent, or records? | Batches need no second compression, but tie the log to one channel's zstd stream and batch size, and cannot be entered in the middle. (Not built.) | Records, in spans of one zstd frame. They go through the channel's own codec when sent. |
| Fold? | Cycles of 32 cuts had cut the lag from 7.9 to 4.9 s with hot pages (`folding.md`). | A span drops records that later ones cover whole. The existing `newest` field keeps cuts out of its middle. |
| Files | Segments need a listing, and a name for each. | Two sparse files, punched from the front. Fixed entries need no header and no compaction. |
| Cuts by reference through a restart | That needs each save synced before its overwrite, in the applier's path. (Not built.) | Only the spool's cuts survive. |
| A step that waits for space | Letting jobs jump the queue reorders them against older jobs, and shows them half a step. | All waiting jobs run in their order, on the volumes with the journal laid over them in memory. |
| No room for the list of changes | A reserved file only moves the limit. | Remove the list, which a restart already treats as "compare by checksums". |

## The spool against deep-queued references

Both are in the product: `storage.spool_size = "0 B"` leaves only references, with 128 or more reads
started ahead. Every node had its own ext4 disk with 1.5 ms reads, on a 32-core AMD EPYC virtual
machine. The checker passed every run.

A scaled Monday burst on an otherwise idle machine, three runs each, alternately: `bench burst --hosts 6
--standby-nodes 3 --bandwidth 30MB/s --journal-size 64MiB --mix peak --overwrite --fragmented 4MiB
--duration 24s`. The data does not compress.

| | Spool | References |
|---|---|---|
| Read requests at the source's disks | 44,000, 66,000, 57,000 | 100,000, 76,000, 88,000 |
| Bytes read, GB | 0.97, 0.97, 0.98 | 1.78, 1.62, 1.81 |
| Write latency at p99, ms | 5.6, 6.4, 5.5 | 5.4, 5.0, 5.2 |
| Source cores | 3.4, 2.9, 3.5 | 3.0, 3.5, 2.8 |
| Peak lag, of the burst's length | 0.213, 0.209, 0.210 | 0.196, 0.198, 0.204 |
| Way back, of the ideal | 0.89, 0.89, 0.89 | 0.98, 0.76, 0.85 |

So on this disk references with a deep queue are no worse for the lag, and about 0.5 ms better at p99:
they fold more, and write nothing twice. The spool reads little over half as much. We expected a far
larger gap in requests. Our guess is that most of the spool's are the applier's, for partial blocks
and checksums; that was not traced. The lab's disk also flatters references, since it serves 128 reads
at once without slowing any, and nobody else reads it.

The rest are single runs, on the same machine at a load average of 40 to 100.

| | Spool | References |
|---|---|---|
| Peak lag through a rolling restart, of a 60 s burst (3 hosts, 6 MB/s) | 0.39 | 0.69 |
| One host at 13 MB/s after a 21 s outage, 300 MB/s link: time to catch up | 5.5 s | 13.0 s |
| Its read requests meanwhile | 2,600 | 39,000 |
| A script that `experiments/backlog/drain.py` has replaced: scattered pages drained a second | 14,300 | 14,900 |
| fio on that disk, 32 in flight; one in flight | 14,500; 495 | 12,700; 440 |

The restart and the reads decide it: the spool goes first.

## What failed

- The first form of that script showed 1,700 to 8,100 pages a second either way, with idle
  cores. We suspected the read-ahead. The standby was full: it could not write scattered pages to the
  lab's disk any faster. [Staging in layers](staging.md) came of that.
- Even so the spool drained at only 59 MB/s there, on a 300 MB/s link and a disk that reads 1,250 MB/s
  in sequence. The standby still said that it was full, on a busy machine. With 1.2 GB of 128 KiB
  writes in a row, the spool drained at 190 MB/s on average, and at 245 MB/s after the first 3 s. So
  80% of the link was reached only there. Starting the spool's reads ahead made no difference that
  one run could show (180 MB/s without it); it stays for disks with a small read-ahead.
- Syncing the spool only before checkpoints lost an idle shard's cuts in a power cut, since it makes
  none. Then no cut of the backlog was common to all shards.
- Dropping the spool when folding pays looked free. But the shard then has no cut before the present,
  so the whole group's image stands still until every shard has drained. Hence the wide margin.
- `bench burst` first ended its load and began another for the way back. The second load's start read
  the volumes, which showed as 45,000 reads by the node.

## The standby's staging

Its index was one tree in memory: 2.2 GB for 50 million extents, and twice that to restart.

Sorted runs would have changed the format, and lost folding between runs unless they were merged.
Instead the same map is paged through a scratch file, and the durable log is as it was. Scattered
inserts into a large index then cost a page read and written each, but large cycles arrive in order.
With `bench outage --writes 50000000 --set storage.spool_size=0B` the larger standby node peaked at
146 MB. Saves and the history still have extent stores of their own.
