# One flush for each sync

## The problem

Each sync flushed a frame and then the witness, and a write first waited for the sync before it. The second flush was there for
[R4a](../bugs/r04a-wide-damage-in-the-last-sync.md): only a later write tells a damaged frame from a torn one.

## Two places for the price of one

A frame that lies in two distant places survives wide damage, so an answer need not wait for the witness. `experiments/journal/two-places.cc`
made 8 KiB durable 4,000 times in each way, in turn. One run, on four cores of a busy machine, with ext4 on a virtio disk that has a write cache and no FUA.

| Way | p50, µs | p99 |
|---|---|---|
| One place | 189 | 517 |
| Two durable writes in turn, as frame and witness were | 370 | 912 |
| Two writes in turn, and a flush | 279 | 730 |
| **Linux AIO: two writes together, and a flush** | **199** | **520** |
| AIO: two durable writes together | 254 | 623 |
| io_uring: two writes together, and a flush | 324 | 794 |
| io_uring: two durable writes together | 234 | 619 |

A disk with FUA may favour the two durable writes. None was at hand.

**The loop does not call `io_submit` itself.** By reading, that blocks on a frozen file system, and on ext4's own journal. An urgent job is run by
the loop's thread anyway, with [a spare behind it](event-loop.md), so the job submits and waits.

**Not built:** the ring as the second place. It would write small records twice, not three times. But each sync would rewrite the sector
of the one before, so two could not overlap, and the ring does not show where a sync ended.

## Frames in flight

`tidemark-lab bench host --duration 4s`: one host with eight cores and the disk, 3 of 3 shards mirrored, every image checked, on a quiet AMD EPYC
machine of 32 cores. Builds and settings ran in turn, and all three runs are shown. Compare only within a table. "Before" is the product of 493d7fa.
*Stagger* is how long the newest frame must have been in flight before another follows it.

| | 2,500/s: p50; p99, ms | 13,500/s: p50; p99 | Source's µs | 13,500/s unreplicated: p50; p99 | Its µs |
|---|---|---|---|---|---|
| Before | .91 .73 .88; 2.3 1.7 2.3 | 1.46 1.08 1.36; 5.3 4.8 5.4 | 112 105 110 | .99 .75 .83; 4.3 2.9 3.5 | 64 61 61 |
| One frame at a time | .63 .67 .61; 1.6 1.6 1.4 | 1.44 1.92 1.43; 5.5 7.6 6.3 | 96 99 98 | .50 .66 .66; 2.2 9.7 3.1 | 58 62 64 |
| Four, stagger 300 µs | .74 .64 .70; 1.9 1.5 1.9 | 1.56 1.54 1.52; 5.5 5.8 4.7 | 105 103 106 | .56 .65 .56; 2.3 2.6 2.2 | 65 66 64 |
| Four, no stagger | .67 .78 .64; 1.6 2.2 1.8 | 1.43 1.65 1.25; 3.8 4.7 4.3 | 118 117 116 | .61 .72 .61; 2.1 1.9 1.8 | 97 99 94 |

All rows but the first have [paced writeback](paced-writeback.md) too. A second sitting also ran `bench peak --rate 90000 --volume-size 32MiB`: 60 + 12 nodes on tmpfs, all mirrored.

| | 13,500/s: p50; p99 | Source's µs | 60 hosts: p50; p99 |
|---|---|---|---|
| Before | 1.02 1.08 1.13; 4.0 4.8 4.7 | 105 105 108 | 12.9 3.2 4.4; 856 29 64 |
| Stagger 300 µs | 1.44 1.51 1.26; 4.5 5.8 3.7 | 104 104 101 | 3.9 4.1 4.0; 47 53 39 |
| **Stagger 50 µs** | 1.26 1.28 1.31; 3.5 4.6 4.2 | 113 110 109 | 3.3 4.4 4.0; 35 76 38 |

So one flush gains about a quarter where the loop has time to spare. **On a replicated host at 13,500 writes a second it gains nothing,** and the median was 0.2 ms worse in
the second sitting. The guess for that: the old syncer began its next sync without the loop, and a frame now waits for a turn.

A third sitting gave [the manual's figures](../../docs/performance.md). "Before" had, in turn with those:

| | p50; p99 | All nodes' µs | Unreplicated: p50; p99 | Its µs |
|---|---|---|---|---|
| 2,500/s | .78 .76 .71; 1.8 1.9 1.8 | 459 482 448 | .57 .52 .48; 1.7 1.4 1.4 | 153 150 149 |
| 13,500/s | 1.18 1.11 1.06; 3.9 4.3 4.3 | 194 193 186 | .71 .71 .59; 3.0 3.0 2.8 | 61 62 60 |
| 60 hosts at 150,000/s, which held 131, 140 and 146 thousand | 78 14 9; 6,170 3,490 2,750 | 211 185 180 | | |

The worse median repeated. Frames in flight cost an unreplicated host at 13,500/s half as much processor time again, for a p99 that is a third lower.

## The next limit is the loop

At 13,500/s the loop takes about 70 µs a write, which is 95% of a core. One profile of it, on two cores of a busy machine:

| Share | Where |
|---|---|
| 36% | Large TLS sends, to the neighbours and the standby. Two thirds of that is the kernel's, and 11 points are its zeroing of new pages. |
| 21% | NBD: receiving, appending and replying |
| 17% | Making and sending the mirrors' runs. 6 points are vouchers. |
| 5% | Frames |

So bulk sends must leave the loop before anything else here can show.

## What failed

- **The last word as an empty frame.** The first build had no witness: an idle journal vouched for itself in its two logs. One run of damage, a log and
  two sectors long, took both copies of a frame and of the word behind it, and [an answered write was gone](../reviews/attacks-on-the-journal.md). The loss of both logs passed for an idle journal.
  The witness is back, 40 ms behind the answers.
- **Taking either copy whole.** Damage can reach the end of a frame's first copy and the start of its second. Recovery now joins the two.
- **Halves of the log.** With the ring filled in the background there is no moment to change halves. Places are now freed in order. Dozens of tiny frames can
  end in one sector of the ring, which filling never frees, so room is kept for one short frame that supersedes them all.

## What it costs

If both copies of the last frames are destroyed, and the node crashes before the witness has spoken, they pass for torn. That was refused before.
The disk takes 11 to 12 KB for a write at 13,500/s, where it took 10. A journal is up to 3.5 MiB larger.
