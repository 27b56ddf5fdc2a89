# Serving on cores of its own

## The problem

At 13,500 writes a second a write's p99 was 1.7 ms while calm, but 3.8 in an outage and 4 to 5 in a resync. Smaller writeback [had not helped](off-the-loop.md).

## Method

`tidemark-lab bench host --duration 3s --journal-size 256MiB` on a quiet virtual AMD EPYC machine of 32 cores, Linux 6.18: one host with eight cores and an ext4 disk without FUA, 3 of 3 shards mirrored, every image checked.
Each table is one sitting, with its rows in turn. Figures are a write's p99 in ms, at 13,500/s unless said.
`experiments/loop/trace-and-cores.patch`, on ba243c1, follows each write from the client and back, and tells which jobs ran meanwhile.

## What the trace showed

| | Job | Beside the median writes | Beside the slowest 2% | Where those waited |
|---|---|---|---|---|
| Resync | Reading the spool | 3 to 4% | 58 to 85% | For a frame's writes to be reported, and for the loop to wake. Not for the flush. |
| Outage | Writing the spool, with the applier | 4 to 7% | 93 to 100% | For the device, at both the writes and the flush |

Reading the spool used no disk, and the loop's turns stayed under 0.25 ms. So in a resync threads that were ready did not run, though five cores were idle.
By reading: the kernel of a guest wakes a thread on the waker's core, and passes it over until the next tick if it has lately had more than its share there.
The outage is [another matter](paced-writeback.md#one-small-piece-at-a-time).

## Options

All rows have writeback in single pieces of 32 KiB.

| Each alone | Resync | Outage | 2,500/s, calm |
|---|---|---|---|
| None | 4.5 5.3 4.7 | 2.8 2.3 2.4 | 1.43 1.65 1.67 |
| Background threads 8 nicer | 3.3 4.4 4.1 | | |
| Background threads on half of the cores, and the rest free | 3.8 3.1 4.3 | | |
| **Each kind on its own half** | 1.6 1.6 2.2 | 1.8 2.2 2.3 | 1.80 1.33 1.29 |

Confining only the background fails, as a job that ends draws the loop to its core. Wrong guesses: not punching holes in the spool gave 3.6 and 4.5, against 4.8 and 4.1.
At 2,500/s, writing no volume back at all gave 1.57 and 1.75, against 1.56 and 1.72. A third run of each was starved.

Five eighths of the cores now serve, so that a host of eight has one for the loop and each reading helper. A standby serves nobody, and keeps all for everything. So does [a host of under eight](lag-at-full-size.md#no-division-of-few-cores).

## What it costs elsewhere

| | Together | Apart |
|---|---|---|
| 2,500/s | 1.36 1.59 1.49 | 1.26 1.39 1.41 |
| A host of four cores | 1.9 1.6 1.8 | 1.6 1.9 1.5 |
| Thousands a second at depth 128: cached reads of 4 KiB | 300 354 347 | 382 254 350 |
| Durable writes of 4 KiB; 32 KiB | 50 46 53; 8.9 8.5 8.1 | 48 45 52; 9.2 8.3 9.8 |
| 60 + 12 nodes on tmpfs at 100,000/s | 872 41 16 | 18 23 35 |

Nothing steady. A machine that is not virtual was not measured, nor was a first copy from a host of four cores.

## What is left at 2,500/s

Mean µs in each step, for writes near the median and near the p99, before this change:

| | Until appended | Until its frame began | Writes and flush | Back to the loop | Until answered | Reply |
|---|---|---|---|---|---|---|
| Unreplicated | 81; 175 | 20; 179 | 192; 479 | 16; 83 | 10; 29 | 53; 72 |
| Replicated | 126; 284 | 38; 142 | 240; 444 | 68; 281 | 38; 139 | 62; 143 |

No step stands out. A mirrored write takes the loop about 150 µs in three turns, and writes that come together queue for those.
In a profile on a busy machine, sending to the neighbours took 39% of the loop's time, and waking other threads 24%, which overlaps with it. Appending the record took 3%.

## All together

[The manual](../../docs/performance.md#on-a-real-disk) has the result, with the benchmark's own journal of 64 MiB. A resync is worse there than above, which was not traced. In turn with it, ba243c1 had:

| | 2,500/s | 13,500/s | Outage | Resync |
|---|---|---|---|---|
| p99 | 1.4 1.7 1.5 | 1.9 2.1 2.1 | 2.8 3.2 3.2 | 3.5 3.8 2.9 |
| All nodes' µs | 440 480 451 | 199 206 205 | 166 168 165 | 216 224 220 |

So [fewer runs to the mirrors](../measurements/processor-time.md) saved no processor time on this disk.
