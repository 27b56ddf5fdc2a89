# The lane, the new cut, the log of checksums and the vote, together

Commits 32d0a8a7 and 32091dcb in turn, on 32 quiet virtual EPYC cores, in runs of 30 s. Every image passed. Times are in ms.

## The peak got worse

`tidemark-lab bench peak --servers replicated --volume-size 32MiB --duration 30s`: 60 + 12 nodes on tmpfs, with 150,000 writes due each second.

| | Thousands/s | Given up | p50 | p99 | p99.9 | Slowest | µs: source; all | Lag p99 |
|---|---|---|---|---|---|---|---|---|
| Before; the machine's first run | 70 | 1,115,460 | 1,560 | 30,602 | 33,554 | 35,534 | 217; 310 | 998 |
| Before; 59 of 60 mirrored | 145 | 0 | 21 | 12,348 | 13,690 | 13,766 | 118; 173 | 2,215 |
| Before | 148 | 0 | 14 | 5,973 | 6,845 | 6,950 | 118; 169 | 1,778 |
| After | 114 | 33,308 | 19 | 21,206 | 23,085 | 23,441 | 158; 220 | 1,325 |
| After | 123 | 0 | 46 | 12,616 | 17,985 | 18,805 | 150; 212 | 4,228 |
| After | 102 | 326,570 | 33 | 27,649 | 30,333 | 32,059 | 171; 230 | 1,065 |

The added cost is at the source. The levers had been measured only on a busy machine, and [early hedging](../decisions/hedging.md) not at the peak at all.
[On machines of their own](where-the-time-goes.md), the two builds cost the same.

The cost follows the lane's thread. These are runs of 15 s on 943aea41 with `experiments/record-layer/switches.patch`, always in this order. The machine's host was busy in the first two rounds.

| | µs at the source | Thousands/s | p99, s |
|---|---|---|---|
| As it is | 289, 205, 132 | 54, 83, 146 | 20, 17, 4.8 |
| The old rule of hedging | 183, 162, 132 | 94, 110, 146 | 12, 14, 2.7 |
| No thread for the lane | 119, 119, 121 | 148, 149, 146 | 2.9, 2.0, 6.0 |
| Both | 119, 120, 118 | 147, 147, 150 | 3.9, 4.3, 0.34 |

A guess: a mirror that answers at once makes frames smaller, so a full machine no longer gains from batching.

## One host on a disk

`tidemark-lab bench host --servers replicated --rate 13500 --duration 30s`, with ext4 and volumes that fit in memory. All three shards were mirrored. nbdkit was not run.

| | p50 | p99 | p99.9 | Slowest | µs, all nodes | Lag p99 |
|---|---|---|---|---|---|---|
| Before | 0.73, 0.79, 0.72 | 1.49, 1.77, 1.57 | 2.1, 3.6, 3.8 | 6.8, 8.0, 7.6 | 198, 201, 197 | 138, 132, 132 |
| After | 0.67, 0.65, 0.63 | 1.93, 1.57, 1.51 | 4.8, 4.2, 3.8 | 8.2, 7.3, 6.2 | 191, 191, 185 | 90, 95, 92 |

## A lost host

`tidemark-lab bench handover`. Its volumes took no writes for 16.5, 16.6 and 16.5 s before, and for 5.5, 5.5 and 5.4 s after. Other hosts' slowest write took 53, 29 and 60 ms, and then 51, 37 and 59.
