# Rounds and hedging together

[The runs that chose rounds](../decisions/crowd.md#what-it-gains) compared one binary with itself, by switches. These compare two commits: `3833b579` (*old*) and `f7c9431e` (*new*), which has rounds and [the later second mirror](../decisions/hedging.md#a-limit-that-follows-the-spread).
They are 161 commits apart, so the rows do not say what any one change gains.

## Method

One virtual AMD EPYC machine of 32 cores and 128 GiB ran nothing else. It had Linux 6.18, and a virtual disk with ext4, a write cache and no FUA. Each commit was built with `make CMAKE_ARGS=-DTIDEMARK_TESTS=OFF`.
Before the first run, 95% of the free memory was touched once, since a virtual machine's untouched memory is slow. There was no warm-up run.

The new commit's lab drove both builds, because [the old load had a fault](../bugs/the-load-left-replies-unread.md). Old and new took three turns each, old first. A turn ran these, the last only after the new build:

```sh
lab=NEW/build/bin/tidemark-lab
both="--duration 30s --json --node-program $PWD/build/bin/tidemark"
$lab bench peak --servers replicated --volume-size 32MiB $both
$lab bench host --servers replicated --rate 13500 $both
$lab bench host --servers nbdkit --rate 13500 $both
```

These are all the runs. **No write was given up, every image passed, and every shard was mirrored**: 60 at the peak, and 3 in `bench host`. Times are in ms.

## The peak

60 + 12 nodes on tmpfs, with 150,000 writes due each second.

| | Turn | Writes/s | p50 | p99 | p99.9 | Slowest | µs a write: source; all nodes | Lag: p50; p99; greatest | Longest hold |
|---|---|---|---|---|---|---|---|---|---|
| Old | 1 | 146,294 | 13 | 7,785 | 9,127 | 9,342 | 140; 185 | 7,919; 12,885; 13,064 | 24 |
| | 2 | 150,004 | 5.8 | 108 | 262 | 525 | 128; 174 | 466; 755; 819 | 16 |
| | 3 | 149,987 | 6.5 | 235 | 419 | 703 | 128; 175 | 470; 940; 1,050 | 21 |
| New | 1 | 149,896 | 5.3 | 46 | 153 | 205 | 103; 153 | 161; 537; 611 | 13 |
| | 2 | 149,894 | 4.9 | 35 | 145 | 230 | 100; 149 | 138; 554; 595 | 15 |
| | 3 | 149,880 | 5.1 | 51 | 182 | 232 | 101; 150 | 151; 390; 463 | 9.0 |

Every new run has lower times than every old one. **The aims of a p99 of 10 ms and of 115 µs are still missed.**

The old build's first run was the machine's first, and may overstate the gain. In that turn, which includes touching the memory, the virtual cores waited 5.0 s for real ones, against 0.4 to 0.9 s in the others.
In its other two runs the old build held the rate, and did better than *before* in the runs by switches, whose p99 was 411 ms at best.
The new build's lag is worse than in those runs, where its p99 was 331 to 453 ms. Neither difference was traced.

## One host

13,500 writes a second with FUA. The loaded host has eight cores and the disk, and its volumes fit in memory. There are no rounds here.

| | Turn | Writes/s | p50 | p99 | p99.9 | Slowest | µs a write: source; all nodes | Lag: p50; p99; greatest | Longest hold |
|---|---|---|---|---|---|---|---|---|---|
| Old | 1 | 13,489 | 0.60 | 1.52 | 3.9 | 6.3 | 112; 179 | 54; 93; 100 | 0.28 |
| | 2 | 13,483 | 0.59 | 1.38 | 3.8 | 6.1 | 112; 180 | 59; 87; 88 | 0.37 |
| | 3 | 13,515 | 0.59 | 1.59 | 3.9 | 7.8 | 111; 181 | 55; 82; 98 | 0.30 |
| New | 1 | 13,527 | 0.62 | 1.59 | 3.8 | 5.9 | 114; 183 | 54; 67; 67 | 0.34 |
| | 2 | 13,483 | 0.59 | 1.46 | 3.6 | 5.0 | 112; 178 | 53; 67; 68 | 0.44 |
| | 3 | 13,506 | 0.58 | 1.43 | 3.6 | 6.9 | 111; 179 | 54; 67; 100 | 0.42 |
| nbdkit | 1 | 13,475 | 0.48 | 1.10 | 1.6 | 6.4 | 120 | | |
| | 2 | 13,534 | 0.51 | 1.33 | 2.2 | 4.5 | 120 | | |
| | 3 | 13,521 | 0.51 | 1.21 | 1.7 | 5.9 | 120 | | |

A write's p50, p99 and processor time are unchanged, and the lag's p99 is 15 to 27 ms lower. Against nbdkit in the same turn, the new build adds 0.13 to 0.49 ms at p99, and 1.3 to 2.2 ms at p99.9.
