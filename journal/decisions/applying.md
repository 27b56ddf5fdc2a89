# Applying scattered pages to a slow disk

## The problem

On `slow --disk 5ms`, fio writes 23,500 pages of 8 KiB a second, and the standby applied 2,000. The device's `wbt_lat_usec` is 2,000, so the kernel
throttles buffered writeback to a few requests: threads that wrote back stood in `rq_qos_wait`. Direct writes are exempt.

## Options

| Option | Outcome |
|---|---|
| Turn the throttle off | Not built. It is the operator's setting, and guards the reads of all that shares the device. |
| Always write directly | Not built. References and the history read what was lately written, and would find none of it cached. |
| **Chosen:** directly from staging, and for 10 s after writeback was behind | Only whole blocks, in runs of up to 64 KiB, and at least 16 for one volume. The depth follows the device, as [writeback's](paced-writeback.md) does. |
| Block devices too | Not built. As far as we know the kernel, it does not drop what a read cached during an asynchronous direct write to one. That block would then look bad. |

Each step syncs its intents with the queue empty. So a step that drains staging doubles while it takes under 200 ms, up to 32 MiB or half the journal.

## Measured

One figure a run, on four cores of a shared machine at load averages of 80 to 200. The lab's device runs on the same cores. Pages a second:

| | Backlog | Without a history | With one |
|---|---|---|---|
| Before | 150 MiB | 2,450 | Not run |
| Long steps alone | 150 MiB | 3,400 | 2,400, 3,400 |
| And direct writes | 150 MiB | 3,600 | 3,300 |
| | 400 MiB | 4,500 | 4,400 |
| The same, only while staging drains | 400 MiB | 9,400 | 9,600 |

They are from `experiments/backlog/standby.py apply`, which counts from the first batch until the volume is synced. The runs of 400 MiB lacked that last sync.
**The targets of 15,000 and 10,000 are not shown,** and neither is a clear gain from direct writes by themselves.

- About half of the whole time was the journal's, which took the stream at 65 MB/s. It then wrote 1 MiB at a time.
- Draining includes up to a second in which the volumes are [left alone](staging.md).
- While draining, the applier was on a processor for 60% of the time, and that does not overlap the device's work. A fifth of it was `io_submit`, a seventh page faults
  in fresh buffers, and a tenth the search for marks. Preparing one step while the last is written is the next thing to try.
- Two of eleven runs with a history were stopped at about twice their usual time, one of them without direct writes. The other was waiting for the commit.
  Five more, with a watch on that wait, ended normally. A [likely cause](../bugs/staged-slices-outran-the-read-ahead.md) is mended.

`bench bulk --rows drain,past --pages 100000` later committed 8,500 pages of 4 KiB a second with a history, in one run. Each applier then used 10 to 30% of a core and wrote 7,500 to 15,000 pages a second.
A step reads its records back, reads the old content, syncs the history, syncs its intents and writes, one after the other, so the device idles for about half of it.
