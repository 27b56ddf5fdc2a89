# What the serving loop hands to other threads

## The problem

At 13,500 writes a second [the loop was 95% busy](one-flush.md#the-next-limit-is-the-loop), and a write's p99 was 4 ms where nbdkit's was 1.2.

## Method

`tidemark-lab bench host --duration 3s` on a quiet AMD EPYC machine of 32 cores, Linux 6.18: one host with eight cores and an ext4 disk without FUA, 3 of 3 shards mirrored, every image checked.
Each table is one sitting, with the rows in turn, so compare only within a table. `experiments/loop/switches.patch` adds the switches and a trace of each write.
Its scripts read `perf`'s record of the disk and of the scheduler. Times are in ms, at 13,500/s unless said.

## Large TLS sends

| Option | Verdict |
|---|---|
| A second loop for whole channels | Not built. The two neighbours change parts, so every exchange would go there, at two more wake-ups for each lone write. |
| A lock around the stream | Not built. The loop would wait for a worker that has lost its core. |
| **Lend the stream to a job, by the size of each send** | Small messages wake nobody. A flooded reader lends it too. It replaced the queue of turns. |

Vouchers are now made once and not for each neighbour. That is in every row, and was not timed alone: it was 2% of the loop.

| Each alone | p50 | p99 | All nodes' µs |
|---|---|---|---|
| nbdkit | .53 .52 .51 | 1.15 1.16 1.11 | |
| Unreplicated | .52 .58 .52 | 1.7 1.9 1.7 | 89 95 91 |
| Never lend | 1.57 1.31 1.41 | 4.6 3.7 3.7 | 194 194 189 |
| **Lend from 40 KiB**, as do the rows below | 1.21 1.00 .93 | 2.8 2.9 2.5 | 217 202 194 |
| Lend from 8 KiB | .97 .86 .83 | 2.6 2.3 2.5 | 225 217 218 |
| **No job on the loop's own thread** | .91 .76 .73 | 3.1 2.0 4.2 | 237 236 235 |
| That, and spin for 100 µs before sleeping | .74 .83 .73 | 2.6 3.5 3.2 | 304 301 298 |
| Give a job away as soon as another task is due | 1.13 1.11 1.06 | 3.0 3.1 3.3 | 215 220 214 |
| Frames 200 µs apart, not 50 | 1.15 1.33 1.41 | 3.1 5.2 3.4 | 198 209 209 |
| That, with a mirror's run for each frame | 1.08 1.06 1.20 | 3.4 3.2 3.4 | 194 196 205 |
| That, with several runs in flight | 1.15 1.03 1.16 | 3.7 3.3 3.2 | 201 193 204 |
| One frame and one run at a time | 1.16 1.15 1.16 | 5.3 5.6 5.6 | 164 165 166 |
| **Frames of up to 256 KiB**, not 64 | 1.18 1.13 1.20 | 2.9 3.6 3.4 | 212 206 212 |

The trace showed that **the mirror is not what a write waits for**: its answer came after 0.3 ms, and the disk's after 0.6 to 0.8.
At the median, a quarter of a millisecond passed before the frame's job began. A job on the loop's thread begins only when all tasks have run, and the spare must then wake.
So only a worker whose jobs take under 80 µs still uses that thread, as on tmpfs. At 2,500/s on the disk the two ways were equal.

Frames are now 150 µs apart. With 200 µs and larger frames, an unreplicated write cost 65 to 74 µs at the same p99.
At 50,000/s, lending alone gave a p50 of 3.4 to 7.6 ms, as most syncs went by the ring. With larger frames and jobs on their own threads it was 1.5.

## The tail was the scheduler's, and not the disk's

The wrong guess was that slow frames queued behind writeback and checkpoints. They do, but the device's p99.5 for a frame was only 0.36 to 0.59 ms.
Writeback in two pieces of 64 KiB, unhurried checkpoints and fills of 128 KiB made that 0.22 to 0.27, and left a write's p99 at 3.6 to 4.0. Only the smaller fills were kept.

One frame's thread in a hundred waited over 0.2 ms for a core, behind the loop or compression, though the host had idle ones. Frames count in order, so all others wait too.
The likely cause, by reading, is that a guest's kernel does not take a halted virtual core for idle. Two runs each; in a third the machine was starved, and every row had 7 to 16 ms.

| Each alone | p50 | p99 |
|---|---|---|
| None | .75 .70 | 4.1 3.3 |
| **Urgent workers ask for a slice of 100 µs** | .69 .74 | **1.9 1.9** |
| The loop, urgent and other threads pinned apart | .77 1.06 | 2.0 2.7 |
| Two plain writes in turn, as AIO ends on a kernel thread | .75 .85 | 2.1 2.2 |
| Real-time priority | .72 .87 | 2.8 3.0 |
| Background threads at `SCHED_IDLE` | .69 .77 | 3.2 4.2 |

Kernels before 6.12 ignore the slice. None was measured.

With that in place, writeback in pieces of 64 KiB was tried again, for the spool's bursts. It gained nothing steady, for a [reason found later](paced-writeback.md#one-small-piece-at-a-time).

| p99 | Calm | Outage | Resync | 2,500/s |
|---|---|---|---|---|
| **1 MiB** | 1.8 1.9 1.8 | 2.6 2.7 3.1 | 3.6 3.3 3.6 | 1.4 1.8 1.8 |
| 64 KiB | 1.6 1.7 1.9 | 2.8 2.7 2.6 | 3.6 3.2 3.7 | 1.5 1.5 1.8 |

## All together

With [reads on helpers](reads.md) and [one sync a cut](one-sync-a-cut.md) too, [the manual](../../docs/performance.md) has the result. The build before all these had, in turn with it:

| | p50 | p99 | All nodes' µs |
|---|---|---|---|
| 2,500/s | .62 .66 .58 | 1.6 1.8 1.7 | 489 487 461 |
| 13,500/s | 1.43 1.43 1.28 | 4.1 4.4 4.0 | 200 204 196 |
| 50,000/s, of which it held 41 to 43 thousand | 15 25 16 | 1,900 2,100 1,700 | 93 99 91 |
| 60 hosts at 150,000/s: 134 to 142 thousand | 46 16 10 | 5,900 4,200 2,600 | 212 195 191 |

Its durable writes at depth 128 were 22 to 24 thousand of 4 KiB, and 5 to 6 thousand of 32 KiB. **Processor time and the peak on one machine have not improved.**

## Beside reads and backlogs

| p99 at 13,500/s | nbdkit | Tidemark |
|---|---|---|
| 0.6 reads for each write | 1.9 2.0 1.8 | 2.6 3.3 2.2 |
| A burst | 1.5 1.6 1.4 | 3.0 3.1 2.4 |
| An outage | | 3.0 3.2 3.6 |
| A resync | | 4.4 5.3 4.2 |

## Sixty hosts on one machine

`bench peak --rate 100000 --volume-size 32MiB --duration 3s`, on tmpfs. Two runs each; in a third the machine was starved.

| Each alone | p99 | Lag p99 |
|---|---|---|
| **None** | 20, 17 | 241, 195 |
| Background slices of 3 ms, not 30, as in the next four | 25, 19 | 294, 166 |
| Background threads 8 nicer | 38, 20 | 380, 243 |
| The loop's slice 0.5 ms | 27, 19 | 259, 220 |
| No lending, and no short slice | 16, 12 | 168, 138 |
| The second neighbour gets 256 KiB at a time, or after 4 ms | 16, 10 | 222, 176 |
| Background slices of 1 ms | 14, 13 | 197, 157 |
| `SCHED_IDLE` | 121 with 9 shards mirrored, 14 | 1,575, 747 |
| Real-time priority | Half the rate | |

No setting comes near 5 ms. The three better rows ran together, apart from the others, and a second sitting was starved throughout. One of them says that the changes above cost a crowded machine a quarter of its p99.
A write costs 255 µs there, and the profile is flat: of the loops' time, TLS reads take 16%, NBD 12%, sending runs 10% and keeping them 7%.
