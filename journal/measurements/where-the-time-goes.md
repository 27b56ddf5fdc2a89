# Where the time goes, on sixty hosts

## The question

At the customer's peak, how far are a write and a cut from what the hardware allows, which hosts are last, and do they compute, or wait?
One machine of 32 cores cannot tell: its 72 nodes wait for each other's cores. The tail depends on the number of hosts, so fewer than 60 would not answer.

## Method

`experiments/scale/separate-machines` on 60 + 12 virtual machines of four cores, with ext4 and a link of 35 ms and 312 MB/s, capped at 300.
The 800 volumes have 64 MiB, so they fit in memory. Each host runs its part of `--mix peak` with FUA, over TCP: 5 s at 1,000 writes a second, then 35 s at 150,000.
The counters are those of 30 s of that. The machines share their hosts with other tenants, and their traffic goes through tunnels on their own cores.

A write is answered once it is on the disk and at a mirror, which it reaches at the same time. So its **limit** is the greater of an unreplicated write and a bare UDP round trip to the neighbour, under the same load.
A cut's limit is half its period, half the link's round trip, and a round trip and a sync each for the second copy and for etcd: about 45 ms, and 110 at p99 in this load's surges.

## Commit 32d0a8a7

One run, after one without replication. The rate held with no error, and the promoted image had all 5.25 million writes.

| Over the hosts | Half | 90% | The last |
|---|---|---|---|
| A write's p50; p99, ms | 4.6; 20 | 15; 96 | 48; 241 |
| Limit: a bare round trip | 2.6; 12 | 10; 57 | 14; 90 |
| Limit: an unreplicated write | 1.0; 7.6 | 4.0; 50 | 14; 306 |
| A write's p99.9; the slowest | 30; 47 | 166; 213 | 457; 528 |

| Age of the newest cut, ms | p50 | p99 |
|---|---|---|
| Both standby copies of half the shards hold it | 300 | 740 |
| Of 90% | 360 | 1,400 |
| Of all | 450 | 2,300 |
| Committed, as reported | 510 | 1,900 |

Nodes answer a survey at different moments, and one took 150 ms, which is in each of those figures.

| Of four cores: half; 90% of the machines | Source | Standby |
|---|---|---|
| The node computes | 0.26; 0.36 | 0.45; 0.66 |
| Its system calls, for the disk and to send | 0.37; 0.47 | 0.64; 0.82 |
| Taken by other tenants | 0.38; 1.7 | 0.33; 1.1 |
| Idle, while the disk works | 0.15; 0.22 | 0.28; 0.31 |
| Idle | 1.9; 2.6 | 1.3; 2.3 |
| Share of the time that the disk is busy | 42%; 58% | 52%; 66% |

The rest is the load, the tunnels and interrupts. All nodes took 350 µs a write.

**The machines mostly wait.** A write waits for the network, and is within twice its limit on half and on 90% of the hosts.
A cut is at 11 times its limit, and most of that has passed before half of the shards have it: the hosts wait for each other to confirm it. So the cut needs another way to coordinate, and not less work.

**The last ones were slow machines, and not busy ones.** The five worst had 1,300 to 2,000 writes a second, under the mean. Four had lost two cores to other tenants, and the fifth 0.8.
All five were among the six worst without replication too. The sixth mirrored to one of them.
