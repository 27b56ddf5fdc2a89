# The pace at which a new copy is filled

**The problem.** A move filled its joiner as fast as the windows allowed: 8 MiB in flight at the source, and 32 MiB at the standby. The joiner's disk also holds other databases' journals, whose syncs waited behind that.
`tidemark-lab bench move` shows it. In one run with 2 GiB, on four cores and one shared disk, the other hosts' p99 rose from 6 ms to 33 at the source's move, and to 400 and more at the standby's.

| Option | Outcome |
|---|---|
| A fixed rate | Not built. No one rate suits both an idle NVMe disk and a busy network disk, and an option would leave the choice to the operator. |
| One batch at a time, and a rest as long as it took | Not built. By arithmetic, disks of 5 ms would get 10 MB/s, though distance hurts no client. |
| The joiner reports its clients' latency | Not built. It needs a new field, and misses the feeder's disk and the network. |
| **A gap that grows with the batches' own waits** | Chosen. It needs no message. It was later [taken out at the source](#the-source-is-no-longer-paced). |

[`FillPace`](../../src/replication/ship/fill_pace.h) starts a batch of up to 256 KiB every four times the mean wait, but every 0.5 to 8 ms: 500 to 32 MB/s. At most eight are open, so a live batch waits behind 2 MiB at worst.
The bound of 8 ms is a trade. A disk that is always busy still gives up 32 MB/s, and a full volume of 4 TiB then takes 38 hours.

Only a joiner is paced. A member that was merely away catches up at full speed, since it lacks little and the shard is short of a copy meanwhile.

**What it gains.** `bench move --volume-size 1GiB --duration 10s --rate 2000` ran three times in turn with 36e4150e, on a quiet machine of 32 cores with all nodes on one ext4 disk. Every image passed.
The p99 is that of the worst other host, and was 1.8 to 2.5 ms in calm. The runs are shorter than a published figure needs.

| | Not paced | Paced |
|---|---|---|
| At the standby: the move, s | 4.1; 6.2; 6.3 | 30; 25; 25 |
| A write's p99, ms | 15; 46; 69 | 5.4; 18; 3.6 |
| Lag p99, s | 0.76; 0.72; 0.85 | 0.22; 0.28; 0.47 |
| At the source: the move, s | 4.4; 4.9; 4.5 | 31; 29; 26 |
| A write's p99, ms | 5.6; 6.6; 22 | **43; 39; 23** |
| Lag p99, s | 0.27; 0.32; 0.37 | 0.45; 0.15; 0.16 |
| The moved database's pause, s | 0.49; 0.51; 1.0 | 0.87; 0.53; 0.67 |

**So it helps at the standby, and at the source it is slower and no gentler.** Neither meets the aim of 1 ms over calm. The pace sat near its lower bound throughout.

**What failed.** Timing it on a machine that was also compiling: the p99 in calm was 500 ms. A system test of the benchmark failed 6 of 20 runs with four labs on four cores, and was left out.
In the two failures that were read, `move` refused a starved node or found none that answered.

## The source is no longer paced

The same command ran again for the source's move alone, in turn, on two more such machines (N263). No image was checked in these runs. The figure is the worst other host's p99 in ms, and the move's length.

| Machine and turn | 0.3.0, paced | 9594c234, paced | Not paced |
|---|---|---|---|
| One with a steady disk, on 68db9ded | | 3.1 in 25 s | 5.6 in 4.4 s |
| One whose disk had slow spells: 1 | 12 in 28 s | 29 in 30 s | 23 in 5.0 s |
| 2 | 40 in 28 s | 143 in 27 s | 7.0 in 4.5 s |
| 3, with the paced runs crowded | 116 in 38 s | 65 in 36 s | 5.5 in 4.9 s |

**The guess had been the copy's checkpoints, and it was wrong.** They ran beside 3 to 37% of the slowest writes. Those writes came in spells of 4 to 20 s, in which a journal's own write took up to 170 ms,
although the copy's rate was at its lower bound. Between spells the slowest write of a paced move took 4 to 11 ms. [Other loads meet such spells too](../bugs/n262-cold-writes-wait-for-the-disk.md).
Our reading is that a move which takes six times as long meets more of them, and that the pace cannot fall far enough to help in one.

So pacing saves 2.5 ms on a steady disk, at six times the time, and was the worse in three turns of four. It is gone from `LocalFeed`. The standby's stays, as it won every turn there.
**A move of a terabyte lasts long enough to meet every spell either way,** and was not measured. It now goes as fast as its window of 8 MiB allows.
