# Where the lag went

## The problem

The goal is a p99 of 100 ms at the peak. `tidemark-lab bench steady --duration 12s --volume-size 16MiB`
on 8 cores (15 hosts, 100 MB/s of mail, 75 MB/s and 35 ms, tmpfs, BBR as the kernel's default) gave
570 to 820 ms. A temporary trace timed each cut from the mark to the commit.

| Since the cut, at the last shard; ms at p50, p99 | Before | After |
|---|---|---|
| Compressed and handed to TCP | 5, 13 to 127 | 4, 11 |
| Arrived at both copies | 31, 70 to 341 | 24, 33 |
| Committed in etcd | 33, 72 to 346 | 27, 41 |

These leave out the first 2 s. The reported lag adds up to a period (25 ms), and half a round trip
that the clocks cannot rule out. Nearly all the waste was inside TCP. The standby's path takes 3 ms,
so it was left alone.

## What was tried

Each row adds to the last, and is one run unless it lists more.

| Change | Lag p99 in ms: whole run | After 2 s |
|---|---|---|
| None | 621, 604, 822, 621, 570 | 306, 112, 254, 84, 85 |
| Batches from 32 KiB, not 128 | 153 | 92 |
| A first window of 16 MiB, not 4 | 306 | 98 |
| [Base64 compressed apart](../decisions/compression.md): the link 90% busy, not 94% | 315 | 80 |
| The receive window opened at once | 81, 78 | 81, 77 |
| As chosen, with all below | 77, 77, 78 | 77, 75, 78 |

We blamed the pacer for the slow start, and then BBR; CUBIC changed nothing there. It was the
receiver's window, which Linux opens over many round trips. Smaller batches cost CPU: the standby
takes 1.09 cores where it took 0.83, and the source 3.88 where it took 3.66, with other changes.

A larger first window also let a quiet shard's backlog run 400 cuts ahead in the pacer's test. So
the window stayed, and binds nobody while no shard is behind and the link has no standing queue.

## Real packets

The lab's link has an MTU of 65,000, at which BBR's pause to measure the round trip still passes
7 MB/s. With `experiments/lag/mtu-1500.patch` it stalls some shard most of the time, from 10 s on.
Lag p99 after 2 s, in ms, one run each of 12 to 30 s:

| | No loss | 0.1% loss |
|---|---|---|
| BBR; more connections only when all are blocked | 340 | 310 |
| CUBIC, the same | 78 | 545 |
| BBR; each message to a connection that can send it now | 235 | |
| CUBIC, the same | | 164 |
| One CUBIC connection, then seven of BBR | 99 | 285 |
| Six, then two (chosen) | 94 | 210 |
| Eight, then eight; sixteen of CUBIC | | 170; 199 |

BBR stays on two connections for links with more loss than CUBIC can bear; that was not measured.
A step from idle to the peak still costs about a second of lag up to 0.5 s at this MTU, in TCP's slow
start, so the p99 of a whole 30 s run is 369 ms.

## What it cost in a burst

`bench burst --duration 30s --hosts 12 --bandwidth 30MB/s`, mostly two labs at a time:

| With a backlog | Lag, of the burst's length | Link busy |
|---|---|---|
| Before | 0.288, 0.304, 0.281, 0.281 | 96.6 to 99.5% |
| CUBIC first, as without a backlog | 0.320, 0.314 | 95% |
| The same, with a more cautious pacer (three kinds) | 0.309, 0.304, 0.302 | 96 to 97% |
| All BBR, spread over connections | 0.319, 0.303, 0.320 | 96 to 97% |
| All BBR, on the first that is not blocked (chosen) | 0.292, 0.287 | 99% |
| All BBR, on the first that can send within 50 ms; 15 ms | 0.299; 0.293 | 98%; 99% |

Our reading is that unpaced bursts overflow the link's queue, which then looks empty to the pacer
while TCP mends its losses. A kernel without BBR is left with the second row.

`bench resync --journals 3` took 104 s with the 50 ms variant and 195 s before, with the link 99.6% and
95.3% busy. It sent 10.6 MB beyond what was written, against 6.9 MB. One run each.

## The whole peak on four hosts: a miss

`steady --hosts 4 --standby-nodes 2 --bandwidth 300MB/s --rate 400MB/s`, which nearly saturates 8
cores. A shard at 100 MB/s half fills its 64 MiB journal in 0.3 s. It then goes by reference, which
costs more, and may never return; one run with 256 MiB journals stayed behind too.

| Runs of 12 s | Lag p50 in ms | p99 in s |
|---|---|---|
| Before threads had priorities and the load had 15 threads; one CUBIC connection first | 64, 63 | 0.23, 0.20 |
| Since then, without the changes to TCP and the pacer | 1,240, 1,340 | 1.8, 2.0 |
| With them | 1,280, 839, 872, 1,120 | 1.3 to 1.9 |
| The same, with the applier not niced | 981, 499 | 1.6, 1.3 |
| The same, with no priorities | 348, 310 | 1.3, 1.2 |
| The same, with priorities and `--threads 4` | 145, 117 | 1.3, 1.2 |

So it turns on how a short supply of CPU is shared. Making the way back from cycles by reference
cheaper is the open problem.

# Which clock measures the lag

0.1.0 used `CLOCK_BOOTTIME`, since lag must count a suspend, and trusted it to 500 ppm. But NTP slews
that clock, and chrony does so at up to 83,333 ppm: an outage of 30.0 s showed as 27.6 s. The simulator
missed it because its boot clock was always true. Two more things made it worse. The source kept whichever
stamp of the standby dated cuts latest, for ever, so an error decayed by only 0.5 ms a second. And the
site's figure was the least of all shards', so one wrong host decided it.

| Option | Why not |
|---|---|
| Allow for a twelfth on every interval | Adds 9% to every figure: 27 s to the lag of a burst. |
| Carry the raw and the boot reading, and take the longer interval | Two numbers in every stamp, and a fast slew still adds 8%. |
| Ask `adjtimex` for the slew | It gives the present rate, not what happened while the process was down. |
| **Raw clock + (`CLOCK_BOOTTIME` - `CLOCK_MONOTONIC`)** | Chosen. The difference is exactly the time spent suspended, and all three outlast a restart. |

A stamp is now used for a second at most. The site's figure is the least that stands when any one host is
left out. The greatest figure would be safe too, but one host that hears of commits late would then raise it.

The lab's `clock_drift_ppm` used to skew the raw clock as well, which NTP cannot do. It now gives the
first 125 ppm to all of the kernel's clocks and the rest only to those that NTP slews, below the product's sum.

What remains: a virtual machine that is frozen without knowing it loses that time on every clock. Only another
host can show that, so a site of one host then understates its lag.
