# The customer's sixty hosts, on separate machines

## The question

One machine of 32 cores cannot carry 72 nodes at 150,000 writes a second: its cores are full, and [the writes queue](../../docs/performance.md#at-the-designs-peak).
So it cannot tell whether the group holds that rate when each host has its own cores, nor what the lag then is.
Nor can it tell what a lost host, a burst and the rolling disaster cost at that rate. Those depend on the number of hosts in a cut, so fewer than 60 would not answer.

## Method

60 source and 12 standby virtual machines of four cores, with ext4, on shared hosts: other tenants took 0.14 to 0.26 cores from the median machine, and up to two from the worst.
Their traffic goes through tunnels on those same cores. Under load, a round trip inside a site took **2.1 ms**, and 8.6 at its p99. The link had 35 ms and 312 MB/s, capped at 300.

`tidemark init` made a fresh group for each run: 800 volumes of 64 MiB, which fit in memory, with local copies unless said. Each host ran `tidemark-lab load --mix peak --part I/60` over TCP,
for 5 s at 1,000 writes a second and then 15 s at 150,000. One part ran on a further machine, which also sampled the lag, so that its host could be lost.

## The rate holds

Every run held 149,900 writes a second with no error, 13,570 of them on the busiest host. Times are in ms.

| | Median host: p50; p99 | Busiest host: p50; p99 | Lag: p50; p99 |
|---|---|---|---|
| Unreplicated | .4 .5 .5; 3.1 3.2 3.2 | .5 .5 .4; 3.7 2.8 1.3 | |
| Replicated | 2.9 2.9 3.0; 8.3 8.8 9.3 | 5.4 3.4 4.0; 38 12 11 | 210 176 229; 365 310 688 |
| No local copies, one run | 2.9; 8.1 | 4.3; 16 | 327; 772 |
| Cuts never spaced for slow mirrors; not chosen | 2.9 2.9 3.5; 9.3 8.8 11 | 5.8 4.5 5.0; 97 81 66 | 174 260 289; 424 545 990 |

The image was checked, and passed, after the first replicated run and the one without local copies. The latter had 60 of 60 shards mirrored; that was not read for the others.
The median host used 1.2 cores, with its load and tunnels, and the median standby 1.4.

**The 1 ms is missed.** A mirror adds its round trip and 0.4 ms to the median. It adds 5 to 6 ms to the p99, which is less than the network's own p99.

**So is a lag of 0.2 s.** The wrong guess was that the leader had spaced the cuts, to keep holds within a 1 ms that mirrors had broken anyway.
`experiments/cuts/holds-behind-slow-mirrors.patch` lifts that, and gained nothing: nodes marked 37 cuts a second without it, and 40 with it.
But the committed cut's number rose by only 32 and 24 a second. A node knew its leader's clock to within 1.6 ms at the median and 4.7 at worst, and may hold a reply for 2.
So cuts probably fail for want of a narrow bound. That was not traced further.

## Faults at that rate

One run each. The checker passed every image, and no lag was understated.

| | Outcome |
|---|---|
| A host is cut off and loses power | Its volumes took writes on its neighbour after **20.6 s**, with nobody acting. None of 6.7 million answered writes was lost. The lag peaked at 3.6 s. |
| The other hosts meanwhile | No write failed. On 55 none took over 100 ms, the new owner among them. The others reached 105, 117, 206 and 1,060 ms. Two of those, the worst too, had passed 100 ms before the loss, and calm runs reach 160. |
| A burst: 400 MB/s that does not compress, for 15 s; no local copies | The median host's p99 was 8.5 ms, and the busiest's 18. The lag peaked at 4.9 s, and had recovered 15 s later. |
| The rolling disaster | A third of the hosts lose the link, and 4 s later all. From 4 s after that they die, ten a second. `promote` took 1.3 s, and lost the last 14 s. |
