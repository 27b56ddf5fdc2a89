# The period of cuts

## The problem

Each cut costs every shard a batch, a sync at the standby and a share of a commit. A trial at the peak, on 32 cores, took 163 to 167 µs a write with a cut
every 25 ms, and 155 to 158 with one every 100. But the longer period took one host's lag from 66 to 141 ms at p99.

## Chosen

The period doubles while the median host's median timer is over 1 ms late, and again over 3 ms, up to 100 ms. A timer is late when its thread waits for a core, and not when the network is slow.
Medians keep pauses and a few starved hosts out of it. The period falls again after a second.

Holds still lengthen it where they would add over 1 ms to a host's p99. That needs fast writes and a slow leader, so no mirrors. P4 is a promise there, and the lag only a target.

## Measured

`tidemark-lab bench steady`: 60 + 12 nodes on 32 quiet cores of an EPYC, volumes on tmpfs, 150,000 writes/s due for 30 s. Three runs of each, in turn and in this order. Every image passed.
Up to two shards were unmirrored at the end of three runs. The build still had a caution in shipping that raised the lag of a leader's first 10 s.

| Period | Thousands of writes/s | Write p99; slowest, s | Lag p99, s | Cores of the nodes |
|---|---|---|---|---|
| Grows from 25 ms | 115, 140, 128 | 22, 12, 16; 31, 13, 18 | 16.2, 1.0, 8.1 | 27.1, 25.3, 26.0 |
| Fixed at 25 ms | 141, 136, 137 | 11, 14, 14; 12, 16, 16 | 0.9, 2.9, 1.4 | 25.4, 25.6, 25.5 |
| Fixed at 100 ms | 142, 139, 139 | 7, 11, 11; 9, 13, 13 | 1.2, 1.7, 1.3 | 25.3, 25.4, 25.3 |

**No gain was shown for a period that grows.** It was the worst in two rounds of three. The machine was swamped in every run, and these do not say how long the period became,
or whether going first in each round mattered. A fixed 100 ms carried about 2% more than a fixed 25.

At 40,000 writes/s, in runs of 20 s, the lag's p99 was 97, 90 and 93 ms, against a target of 75. In the model, on a LAN, that caution alone took it from 64 to 95.

## Measured again, with the loops in rounds

`bench peak` for 11 s, on [a busy host and with a faulty load](../measurements/a-cuts-stages.md#processor-time), in turn. Every image passed.

| Period | Thousands of writes/s | Write p99, ms | µs a write | Lag p99, s |
|---|---|---|---|---|
| Grows from 25 ms; 15 cuts a second in a traced run | 130, 131 | 38, 35 | 177, 171 | 0.9, 1.1 |
| Fixed at 25 ms | 118, 103 | 73, 191 | 193, 210 | 1.7, 1.5 |
| Fixed at 100 ms | 123, 120 | 45, 91 | 179, 184 | 1.4, 1.4 |

A period that grows was the best in both rounds, so it stays. But less time was stolen in its runs, 4 and 5% against 8 to 11, so this is weak evidence.

Its price is on separate machines whose cores are stolen: their timers are late too, though they are 40% idle. One such run had 23 cuts a second.
