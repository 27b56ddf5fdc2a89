# The period of cuts

## The problem

Each cut costs every shard a batch, a sync at the standby and a share of a commit. A trial at the peak, on 32 cores, took 163 to 167 µs a write with a cut
every 25 ms, and 155 to 158 with one every 100. But the longer period took one host's lag from 66 to 141 ms at p99.

## Chosen

The period doubles while the median host's median timer is over 1 ms late, and again over 3 ms, up to 100 ms. A timer is late when its thread waits for a core, and not when the network is slow.
Medians keep pauses and a few starved hosts out of it. The period falls again after a second.

Holds still lengthen it where they would add over 1 ms to a host's p99. That needs fast writes and a slow leader, so no mirrors. P4 is a promise there, and the lag only a target.
