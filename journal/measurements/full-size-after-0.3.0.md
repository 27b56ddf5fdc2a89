# Where the time goes at full size, in 0.3.0 and after

## The questions

A cut waits for the last of 72 machines, so only that many can answer these. Which steps make up the lag? Do the changes since 0.3.0 bring it to 90 ms at p50 and 220 at p99?
And does the busiest host's p99 come within twice its round trip's? **The answer to both is no.** The busiest host is much closer, and the lag shows no gain beyond the noise.

## Method

`experiments/scale/separate-machines/peak.py` on 60 + 12 virtual machines of four cores, with ext4, and one more that surveys the standby. The link has 35 ms and 312 MB/s, capped at 300.
The config is what each build's `init` writes, with NBD over TCP. The 800 volumes have 64 and 128 MiB, so they fit in memory. All 60 shards were mirrored, and there was no history.
Each host runs its part of `--mix peak`, at 150,000 writes a second in all. Traffic goes through tunnels on the machines' own cores, other tenants take some of those, and processors differ by up to a factor of two.

A write's limit is a bare UDP round trip to a neighbour, under the same load. A cut's is 45 ms, and 110 at p99 with the surges. [The report adds 27](../decisions/lag-at-full-size.md#what-stands-in-the-way).

## Release 0.3.0 beforehand

One run of 45 s, on other machines than any below. Its p99 rests on 298 surveys.

| ms | Half of the hosts | 90% | The last |
|---|---|---|---|
| A write: p50; p99 | 2.9; 9.7 | 5.2; 32 | 13; 220 |
| Its limit | 2.5; 8.7 | 4.0; 28 | 9.7; 63 |
| Age of the newest cut that so many shards hold: p50; p99 | 87; 342 | 100; 437 | 144; 564 |

The lag was 157; 879. Half of each machine's cores were idle. The busiest host was last, with a round trip of 2.2; 8.6, and the next four had lost 0.9 to 2.2 cores.
In a burst of 20 minutes the lag rose by a sixth of a second each second, and the busiest host's writes waited for up to 9 s.

## 97ac73fe and 138152ab in turn

One set of machines, 45 s each, and a new seed for each pair. Each run had 473 to 514 surveys. Every promoted image had every answered write, in order, and no lag was understated.

| ms | 0.3.0 | New | Aim |
|---|---|---|---|
| The lag: p50; p99 | 120; 374, 115; 461, 101; 322 | 112; 466, 105; 255, 125; 364 | 90; 220 |
| Half of the shards hold the cut | 74; 121, 77; 176, 72; 114 | 71; 121, 72; 130, 82; 146 | |
| 90% | 85; 170, 86; 226, 83; 146 | 82; 136, 82; 139, 92; 200 | |
| All | 111; 337, 104; 461, 91; 277 | 104; 440, 94; 239, 112; 364 | |
| The median host's write: p50; p99 | 2.0; 4.8, 2.2; 5.4, 2.3; 6.1 | 1.9; 4.7, 2.1; 5.3, 2.2; 5.6 | |
| Its p99.9; slowest | 7.1; 14, 8.1; 15, 9.3; 17 | 6.8; 12, 8.5; 15, 8.7; 18 | |
| Its limit: p50; p99 | 1.6; 4.7, 1.7; 5.2, 1.9; 5.3 | 1.7; 4.7, 1.8; 5.5, 2.0; 5.9 | |
| A write's p99 on 90% of the hosts | 18, 17, 20 | 16, 18, 17 | |
| The busiest host's p99 | 1,040, 22, 79 | 33, 19, 62 | 8.8, 9.2, 12 |
| Its slowest | 1,076, 88, 121 | 70, 71, 116 | 100 |
| Its round trip's p99 | 7.2, 4.0, 5.1 | 4.4, 4.6, 5.9 | |
| Cores of all nodes | 50, 52, 53 | 54, 56, 56 | |

Three earlier pairs of 60 s ran on the same machines, and passed the same check. Their surveys were lost by mistake. The load's own audit had watched from across the link, which adds about 30 ms.

| ms | 0.3.0 | New |
|---|---|---|
| The lag, from there: p50; p99 | 145; 428, 147; 377, 138; 432 | 136; 533, 141; 348, 149; 570 |
| The busiest host's p99 | 44, 6,697, 23 | 15, 17, 13 |
| Its slowest | 88, 6,697, 57 | 52, 42, 39 |
| Its round trip's p99 | 5.4, 9.7, 4.6 | 6.2, 4.5, 4.1 |

**The busiest host is better in all six pairs,** and no longer fell seconds behind. Its p99 is 2.4 to 11 times its round trip's. In the run with 6.7 s it was also the leader.
**The lag's p50 is lower in four pairs and higher in two. Its p99 is lower in two and higher in four.** The nodes take 7 to 9% more processor time, most likely for [the small batches](../decisions/busiest-host.md).
The lead never changed under load.

The machines count for more than the build. Three other sets gave 151; 807 before these changes, 128; 375 with some, and 311; 1,162 with most. In the last, at least four machines had lost over 1.7 cores,
the busiest host's round trip was 10; 104, and it fell 5 s behind. A client with 64 writes in flight cannot reach its 7,800 a second once a write takes 8 ms.

## The machines' time

The new build's second run.

| Of four cores: half; 90% of the machines | Source | Standby |
|---|---|---|
| The node computes | 0.32; 0.42 | 0.50; 0.58 |
| Its system calls, for the disk and to send | 0.42; 0.51 | 0.46; 0.50 |
| Its loop runs; waits for a core, on half of them | 0.29; 0.13 | 0.31; 0.09 |
| Taken by other tenants | 0.05; 0.55 | 0.06; 0.27 |
| Idle, while the disk works | 0.12; 0.15 | 0.32; 0.35 |
| Idle | 2.0; 2.4 | 2.0; 2.2 |
| Share of the time that the disk is busy | 37%; 49% | 40%; 50% |

The rest is the load, the tunnels and interrupts. The machines still mostly wait.

## A cut's steps

From the trace of [the second sitting](../decisions/lag-at-full-size.md): 2,000 cuts, with the changes to connections and to etcd's client. Times are since the cut's moment.

| p50; p90; p99, ms | Half of the shards | 90% | The last |
|---|---|---|---|
| Placed | 5; 7; 9 | 9; 11; 13 | 26; 66; 117 |
| Compressed and sent | 6; 9; 18 | 11; 17; 36 | 37; 83; 134 |
| At the first copy | 26; 29; 43 | 32; 40; 61 | 66; 129; 239 |
| At the second | 30; 34; 47 | 37; 48; 69 | 71; 138; 252 |
| Durable on both | 31; 37; 48 | 39; 53; 75 | 73; 140; 255 |

The leader then decides after 3 ms, and etcd takes 6. With the wait for the next cut, the committed one is 96; 165; 288 ms old, and is reported as 123; 190; 311.

**The median shard is at its limit, and the rest is the tail.** Two hosts that had lost 1.7 and 1.9 cores were last in 45% of the cuts, and the busiest in 6%.
A starved host is slow at every step: it needs two checks to place a cut, waits for its compressing thread, and its tunnel adds 5 to 9 ms.

## The burst

One run of the new build, for 90 s at 150,000 writes a second that do not compress. The lag rose steadily to 16 s. The median host's writes took 2.0; 5.2 ms.
The busiest host's took 3.7; 105, and its slowest 180, where the aim is 100.

Its image was not checked. The check's own 5 GB of records then crossed the link, the busiest shard was left behind for 18 s, and `promote` asked which image to take. 0.3.0 was not run beside it.
