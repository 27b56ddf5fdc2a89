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

One run each, on four cores of a shared machine at load averages of 80 to 200. The lab's device runs on the same cores. Pages a second:

| | Backlog | From the first batch until all is in the volume | While staging drains |
|---|---|---|---|
| Before | 200 MB | 2,000 | Not taken |
| Long steps and direct writes | 400 MiB | 4,500 | 9,400 |
| The same with a history | 400 MiB | 4,400 | 9,600 |
| Long steps alone | 200 MiB | 4,600 | 14,000 |
| The same with a history | 200 MiB | 4,900 | 9,700 |

All but the first are from `experiments/backlog/standby.py apply`; the first had half the journal. **The targets of 15,000 and 10,000 are not shown.**

- The last two rows came by a mistake that left direct writes off. They end when staging is empty, with an unknown part still dirty in the cache, so they flatter.
  Even so, these runs do not show what direct writes gain by themselves.
- Over half of the whole time was the journal's, which took the stream at 65 MB/s in writes of 1 MiB, one at a time.
- The last column includes up to a second in which the volumes are [left alone](staging.md).
- While draining, the applier was on a processor for 60% of the time, and that does not overlap the device's work. A fifth of it was `io_submit`, a seventh page faults
  in fresh buffers, and a tenth the search for marks. Preparing one step while the last is written is the next thing to try.
- One more run with a history was stopped at its limit of 85 s, while it waited for the commit. Its phases were not timed, and two repeats ended normally.
