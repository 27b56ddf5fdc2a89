# On sixty source machines

Today's figures are in [the performance page](figures-of-0.1.0.md).

## The first runs

At the peak the lag was 122 ms at the median and 465 ms at p99. The burst ended with 288 s, and peaked at
377 s. The peak and the burst ran on
`d639163` with the relay's mid-cycle fix; the power cut ran on `2eb27f6`. Each ran once.

- **A rehearsal** on 6 source machines at a tenth of the rate gave a lag of 97 ms at the median and
  272 ms at p99, with every cut complete. At 60 machines 93% completed at the peak, and 74% over the burst.
- **The run without replication** was 20 s long and came first; its image was not checked.
- **Checking the burst** first timed out: twenty machines fetched the 7 GB record across the shaped
  link. With the shaping off it passed: all 227,710,387 writes, on 800 volumes.
- **In the power-cut run** the shaping was taken off by mistake about 5 s before the link was dropped.
  The lag figures are from before that. The load for the machine that lost power ran on another one,
  over TCP, so that its record survived.
- Lag was sampled apart from the load, so the checker did not audit it in these runs.

## The leader's queue

A second cluster of the same shape, with a local round trip of 0.9 to 2.3 ms through a tunnel that
runs in user space on each machine. Changes that had brought the lag's p99 to 77 ms in the lab, and
halved a cut's age in the simulator, made it worse here. Lifting the link's cap did not help, so
the guess of TCP stalls was wrong. Up to half of the cuts failed, in streaks, and writes on the leader's host
had a p99 of 30 ms. Its two cores were spent on probes, whose queue widened every bound, which
called for more probes.

150,000 writes a second; one run each, of 15 s unless marked. Lag is in ms. "Later" leaves out the
first fifteenth. An image was checked, and passed, unless the row says not.

| Build | Leader | Probes in flight, most checks, gap | Lag p50 | p99 | Later | Worst host's write p99 |
|---|---|---|---|---|---|---|
| `eef8d15`, 60 s, not checked | 9 | 3, 128, 12 ms | 170 | 852 | | 27 |
| `250916d`, 25 s, not checked | 35 | 3, 64, 12 ms | 262 | 758 | 708 | 31 |
| `b69deb8`, 25 s | 44 | 1, 48, 12 ms | 83 | 544 | 233 | 3.8 |
| `b69deb8` | 35 | 1, 48, 12 ms | 85 | 659 | 659 | 12 |
| New, no early replacement | 35 | 1, 48, 12 ms | 78 | 190 | 189 | 12 |
| The same | 35 | 1, 48, 36 ms | 76 | 253 | 144 | |
| The same | 35 | 1, 8, 36 ms | 75 | 165 | 97 | 5.1 |
| The same | 35 | 1, 4, 72 ms | 103 | 405 | 399 | 8.5 |
| New | 35 | 1, 8, 36 ms | 74 | 200 | 111 | 4.7 |
| `7ed1428`, 60 s; its check was cut short | 35 | 1, 16, 36 ms | 73 | 162 | 152 | 4.3 |
| `7ed1428`, 60 s | 9 | 1, 16, 36 ms | 84 | 209 | 209 | 25 |

We took 16 checks, not 8, since a simulated site with a round trip of 2 ms needs them. The leader's
machine matters as much as the settings: number 9 was slow in every run. [Paced checks and a deputy](../decisions/cut.md#when-messages-cost-time)
came of these runs. Exchanges that skip TCP and TLS records were not built.

Five more runs were lost to our scripts, most because they began a new group while one machine still ran the last.
That machine held a later epoch of the same group, and rightly fenced the new source.

## With paced checks and a deputy

A third cluster of that shape, on `d5fd946`. Runs of 30 s at the peak, each on a new group, after 8 s of
idleness, with the [barrier's runs](../decisions/barrier-cut.md#on-sixty-machines) between them. Every image passed.

| Run | Lag p50, p90, p99, most, in ms | Hand-overs, with the median round trip in ms |
|---|---|---|
| 1 | 84, 98, 166, 267 | 1.12 to 1.00, then 1.04 to 0.88 |
| 2 | 80, 91, 124, 150 | 1.22 to 1.04, then 1.04 to 0.88 |
| 3 | 82, 94, 127, 163 | 1.05 to 0.94 |

The model had promised 95 to 125 ms. Cuts hardly fail now, where 7% did, and the worst host's write p99
fell from 25 ms to between 4 and 9. The machines differ from the last cluster's, and the old build was
not run on these, so that is no controlled comparison. The median is no better: checks in turn take longer,
and the link is about 90% full. We did not trace what makes up the rest of the p99.

The load ended before each promotion, so these runs did not audit the lag. The results of a third barrier
run and of one with mirrors off were lost: their machine's files were too large to copy, and we saw that
only after the cluster had gone.

## A tenth of the size, with durable answers

Larger clusters could not be had, so the code of `788b6dc` ran on 6 + 2 machines, with etcd apart.
[The performance page](figures-of-earlier-builds.md#on-separate-machines) has the steady runs. Three more without
replication, in the first sitting, had a median host's p99 of 2.7, 2.8 and 2.9 ms. Their checks ran out of time
on the shaped link, so they do not count. The baseline thus moved by 1 ms between sittings.

- **One source killed,** with no mirrors: the newest image's lag peaked at 5.1 s and then was 70 ms. Its seven
  databases were left behind, and the whole image passed the check.
- **All six sources lost power** under plain writes, at 3,000 a second from another machine, and started again.
  Then every machine of both sites lost power, and the standby was promoted. Both images held all 101,795
  answered writes, and none of 728 lags was understated.
