# Runs on one machine

Every run of one sitting, in order, on commit `a29c941` unless the table says otherwise. The machine
was a 32-core AMD EPYC virtual machine with 125 GiB, Linux 6.18 and ext4 on a virtual disk, and it
ran nothing else. Its host had other tenants: **stolen** is the seconds that its cores, summed,
waited for the host during the run. Both sites, the link (35 ms, 300 MB/s) and the load share those
cores. Mail shrank to 0.7 of its size on the link.

Times are in ms unless marked. Write latency counts from when a write was due. **The image check
passed in every run** but `idle`, which writes nothing. Only the first table has repeats.

## Against the baseline

The commands of [baseline.md](baseline.md) with `--duration 30s`: 60 hosts, 800 volumes, 50,000
writes/s, tmpfs. CPU is from the start to the load's end. Every run held the rate.

| Commit | Lag p50 | p99 | max | Write p50 | p99 | max | East nodes' CPU | West's | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| `fdda9af` | 101 | 306 | 397 | 0.48 | 21.8 | 274 | 272 s | 70 s | 68.3 |
| `a29c941` | 85 | 132 | 178 | 1.56 | 16.4 | 58 | 402 s | 129 s | 13.6 |
| `fdda9af` | 78 | 260 | 359 | 0.26 | 3.7 | 38 | 251 s | 57 s | 4.4 |
| `a29c941` | 80 | 110 | 143 | 1.33 | 12.1 | 45 | 426 s | 101 s | 1.2 |
| `fdda9af` | 74 | 111 | 197 | 0.24 | 3.2 | 17 | 237 s | 54 s | 2.0 |
| `a29c941` | 81 | 114 | 271 | 1.54 | 13.4 | 63 | 423 s | 105 s | 4.5 |

The median of the lag's p99 fell from 260 to 114 ms, but the baseline's best run is as good, and all
six miss 100 ms. Writes got slower and the nodes use 1.7 to 1.8 times the CPU. The new defaults
include mirrors and a second copy at the target; these runs do not separate their cost.

A later sitting lost 19 to 270 s a run to the host. It gave a lag p99 of 554, 237 and 369 ms for the baseline
and 143, 147 and 161 for the build of the day, whose writes had a p99 of 21 to 25 ms. With `3eb6c64`, and at most 5 s
lost, the lags were 105, 114 and 143 against 98, 86 and 85, and that write p99 was 2.6 to 4.3 ms. The new
build takes twice the CPU, and 0.4 ms more for the median write.

## Steady load, on tmpfs

`TMPDIR=/dev/shm tidemark-lab bench steady OPTIONS`. The defaults are 60 hosts, 800 volumes, 12
standby nodes and 150,000 writes/s of mail.

| Run | Options | Stolen |
|---|---|---|
| A | `--standby-nodes 12 --duration 20s` | 3.0 |
| B | As A, with `--set replication.mirrors=off` | 2.2 |
| C | `--content encrypted --rate 250MB/s --duration 20s` | 6.0 |
| D | `--rate 50000 --loss 0.1 --duration 20s` | 45.0 |
| E | `--content encrypted --rate 291MB/s --hosts 12 --duration 45s` | 31.1 |

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Writes/s | 122,856 | 149,041 | 92,555 | 49,991 | 107,753 |
| MB/s | 306 | 402 | 250 | 135 | 291 |
| Lag p50 | 1,032 | 407 | 90 | 86 | 545 |
| Lag p99 | 1,694 | 1,049 | 545 | 162 | 1,015 |
| Lag p99 after the first 2 s | 1,694 | 1,049 | 164 | 153 | 1,015 |
| Lag max | 1,770 | 1,144 | 701 | 195 | 1,165 |
| Write p50 | 57 | 4.6 | 0.58 | 1.7 | 0.87 |
| Write p99 | 13,690 | 1,074 | 19 | 21 | 6.6 |
| Write max | 16,310 | 2,314 | 102 | 247 | 76 |
| Link busy | 68% | 91% | 82% | 31% | 97% |
| Cuts completed | 96.5% | 98.8% | 99.8% | 99.9% | 99.8% |
| Hold p99, at most | 4.1 | 4.1 | 2.0 | 2.0 | 2.0 |
| Longest hold | 22.8 | 8.4 | 16.0 | 5.1 | 7.1 |
| Shards reported not mirrored | 60 | 60 | 53 | 50 | 1 of 12 |
| Cores: source nodes | 16.6 | 12.6 | 10.8 | 11.2 | 10.3 |
| Cores: target nodes | 5.9 | 6.1 | 4.1 | 3.4 | 3.3 |
| Cores: etcd | 0.9 | 1.0 | 1.1 | 1.1 | 0.7 |
| Largest source node, MB | 61 | 40 | 40 | 37 | 95 |
| `promote` | 173 | 130 | 178 | 184 | 110 |

- A, B and C miss the lag goal of 100 ms, and A did not hold the rate. All five miss the 2 ms
  limit on a hold. The likely cause is a shortage of cores; no run was profiled.
- A ended with no shard mirrored, yet its source nodes used four more cores than B's.
- D is under 250 ms, at a third of the peak.
- E's lag was 0.7 s early on and 0.4 s at the end. It ran for 45 s, not ten minutes.

## Other scenarios, on tmpfs

`TMPDIR=/dev/shm tidemark-lab bench SCENARIO`, with 60 hosts and 800 volumes.

| Scenario | Result | Stolen |
|---|---|---|
| `promotion` | 275 ms, with 4.1 GB staged at the commit and none after | 7.4 |
| `idle` | Source nodes: 0.86% of a core each on average, the busiest 8.8%, at most 33 MB. Target nodes: 1.9% and 2.8%, 25 MB. etcd: 0.50 cores in all. | 0.1 |
| `promoted --duration 30s` | 149,996 writes/s, 405 MB/s; write p50 0.16, p99 7.8, p99.9 21, max 45; 5.8 cores; at most 52 MB | 1.0 |

## Against other servers, on disk

`tidemark-lab bench peers --rates 60000 --duration 3s` (stolen 0.1) and `tidemark-lab bench transfer`
(stolen 0.1). One host with 14 volumes. qemu-storage-daemon runs without iothreads. Latencies are
p50 / p99 / p99.9 / max at 2,500 writes/s.

| | nbdkit | qemu | Unreplicated | Replicated |
|---|---|---|---|---|
| FUA | 0.36 / 1.98 / 10.5 / 12.9 | 0.47 / 1.03 / 2.6 / 6.6 | 0.41 / 2.82 / 7.7 / 8.6 | 0.70 / 2.62 / 6.3 / 8.1 |
| Flushed | 0.43 / 0.79 / 1.5 / 2.6 | 0.65 / 3.15 / 11.0 / 13.6 | 0.53 / 3.08 / 7.2 / 8.4 | 0.85 / 5.90 / 8.8 / 9.6 |
| Plain | 0.09 / 0.22 / 0.3 / 0.7 | 0.14 / 0.34 / 1.0 / 1.9 | 0.07 / 0.24 / 2.5 / 3.6 | 0.12 / 1.01 / 2.6 / 3.3 |
| FUA writes/s, of 60,000 offered | 10,319 | 35,570 | 60,004 | 59,985 |
| Their p99 | 14,230 | 2,883 | 4.8 | 13.9 |
| Writes/s for each core | 9,264 | 14,377 | 45,826 | 27,652 |
| 1 MiB writes, MB/s | 800 | 665 | 889 | 786 |
| 1 MiB reads, MB/s | 2,906 | 952 | 3,938 | 2,791 |
| 4 KiB random reads, MB/s | 377 | 340 | 451 | 345 |

Replicating, a core does 1.92 times the best peer's durable writes, short of twice. Reads are at 96%
and 92% of nbdkit's speed, and large writes at 98%. Added p99 latency is over 0.25 ms in every
comparison but FUA against unreplicated; tails from 3 s on this disk are noisy.

## What mirrors and the second copy cost, on disk

`tidemark-lab bench steady --hosts 6 --databases 40 --standby-nodes 2 --rate 15000 --duration 10s`,
with `--set replication.NAME=VALUE`. All four held the rate.

| | `mirrors=on` | `mirrors=off` | `mirrors=off`, `target_copies=1` | `--no-replication` |
|---|---|---|---|---|
| Write p50 / p99 | 1.03 / 6.6 | 0.70 / 8.3 | 0.58 / 4.9 | 0.48 / 4.1 |
| Write p99.9 / max | 10.2 / 18.8 | 15.7 / 24.8 | 8.7 / 12.4 | 8.0 / 14.0 |
| Lag p50 / p99 | 62 / 294 | 63 / 224 | 60 / 298 | |
| Lag p99 after the first 2 s | 79 | 82 | 73 | |
| Longest hold | 0.23 | 3.9 | 1.2 | |
| Cores: source nodes | 3.95 | 2.23 | 2.18 | 1.73 |
| Cores: target nodes | 0.95 | 0.94 | 0.49 | |
| Stolen | 0.3 | 0.1 | 0.1 | 0.1 |

Mirrors add 0.34 ms to the median write and 77% to the source's CPU. The second copy nearly doubles
the target's CPU. The lag's p99 over a whole run comes from its first 2 s.

`burst` was not run.

## On a quiet machine

Until `2031122` nearly every run at the peak had shared its machine with compilers or tests, or had been on a
slower one. That build ran alone, with the commands in [the performance page](figures-of-0.1.0.md#on-one-machine).

| | Beside other work, a few commits earlier | Alone |
|---|---|---|
| Lag p99 at the peak, ms | 155, 122, 130 | 101, 91, 92 |
| Write p99 there, ms | 8.9, 6.5, 6.5 | 3.6, 3.3, 3.5 |
| Lag p99 at 600 hosts, ms | 400 to 1,200; 1,400 to 1,900 on the slower machine | 222, 220, 216 |
| An idle source node, % of a core | 0.92, 1.00, 1.25, on the slower machine | 0.72, 0.71, 0.71 |

So the causes that we gave for those misses were real only when cores were short. One run at 600 hosts showed
100.84% of cuts complete, probably since a cut is marked before the first reading and completes after it.
