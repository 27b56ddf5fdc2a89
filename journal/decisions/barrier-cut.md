# Bounded time or a barrier

## The problem

A cut by bounded time assumes something of clocks. A barrier assumes nothing: each node marks the
cut when told, and holds replies until the leader has heard that all have marked. But its hold is a
round trip to the slowest node, and it must give up at 2 ms. Both were built, behind the same gate,
and `replication.cut_method` picked one in 0.1.0. The same seeded fault tests ran on both.

The barrier completed 0.7% of its cuts on 60 machines, so it left the product. Commit `9aac231` has it,
and `experiments/cuts/barrier.patch` shows what it added to `src/replication/cut`.

## In the lab

Mail-like load, tmpfs, a 35 ms link, mirrors at their default, methods run alternately. The 32 cores
were shared with other jobs, at a load average of 78 to 155, so **these runs show how each method
bears an overloaded machine, not how fast the product is**. Every promoted image passed the checker.

| Hosts, writes/s | Method | Complete / marked cuts | Replies held over 1 ms | Lag p50 |
|---|---|---|---|---|
| 4, 5,000 | Bounded time | 407/406, 403/404, 400/400 | 1, 0, 0 | 68, 73, 70 ms |
| | Barrier | 94/141, 188/236, 362/375 | 452, 411, 117 | 141, 88, 64 ms |
| 60, 10,000 | Bounded time | 785/825 | 0 | 133 ms |
| | Barrier | 9/85 | 3,465 | 5.2 s |
| 60, 50,000 | Bounded time | 586/1010, 502/885 | 18, 25 | 4.2, 4.9 s |
| | Barrier | 11/102, 7/100 | 15,148, 12,789 | 10.3, 6.3 s |

At 50,000 writes a second the machine did not keep up with the load under either method. There,
bounded time lost four cuts in ten. The guess was that nodes read the announcement after its time,
so the leader now announces earlier when told that. The next run completed 789 of 841.

## On a quiet machine

`bench steady --duration 12s --volume-size 16MiB --rate 20000`: 15 hosts and 3 standby nodes on 8 cores
with nothing else running, tmpfs, commit 48fce6c. Three runs each, in turn, and every image passed.
Lag leaves out the first 2 s.

| | Bounded time | Barrier |
|---|---|---|
| Cuts that completed, % | 100, 99.8, 100 | 93.1, 97.3, 94.1 |
| Lag p50, ms | 62, 61, 61 | 62, 61, 62 |
| Lag p99, ms | 77, 77, 77 | 96, 90, 93 |
| Replies held | 278, 232, 240 | 5,393, 4,947, 4,897 |
| Longest hold, ms | 1.4, 0.6, 1.3 | 5.3, 7.3, 4.9 |
| Write p99, ms | 5.6, 4.4, 3.6 | 5.7, 4.5, 3.8 |
| Source cores | 2.83, 2.78, 2.77 | 2.77, 2.76, 2.79 |

## On sixty machines

`d5fd946`, 150,000 writes a second for 30 s, in turn, with a local round trip of 1 to 2 ms. Every image passed.

| | Bounded time | Barrier |
|---|---|---|
| Complete / marked cuts | 1179/1182, 1166/1167, 1173/1178 | 2/268, 2/281 |
| Lag p99 | 166, 124, 127 ms | 14.9, 14.9 s |
| Replies held over 1 ms | Not kept, 18,476, 21,438 | 33,866, 34,230 |

Only the patient barriers completed. The others still held replies, so a write's p99 was no better.

## In the simulator

60 nodes, about 150,000 requests a second, 3 s, one seed. Complete / marked cuts:

| One-way delay | Bounded time | Barrier |
|---|---|---|
| 50–250 µs | 120/120 | 120/120 |
| 50–1000 µs | 120/120 | 0/54 |
| 700–900 µs | 63/64 | 7/60 |
| 500–1500 µs | 62/62 | 0/33 |

On the fastest network the barrier was a little better: its longest hold was 647 µs against 796, and
it was decided in under 1 ms against 3.

## The choice

Bounded time is the default. It depends on each node's best recent round trip, and a barrier on the
worst present one of any node.

## What went wrong

The status first blamed the nodes that gave up on a barrier, which are exactly the healthy ones. It
now names those that had not marked it.
