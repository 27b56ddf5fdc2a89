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

## Commit a3e66deb, in turn with 32d0a8a7

Three runs of each, new first, on one set of machines, with the same seed. A cell has the three runs in order.
Every run held the rate with no error, and its promoted image had all 5.25 million writes. In mid-load all 60 shards were mirrored, and status showed no problem.
No log tells of a shard that was not mirrored, taken over or handed over. There was no run without replication, so the round trip is a write's only limit here.

| Over the hosts, ms | | Half | 90% | The last |
|---|---|---|---|---|
| A write's p50 | New | 3.3, 3.4, 3.0 | 5.1, 10, 4.5 | 7.3, 24, 8.1 |
| | Old | 3.4, 3.2, 4.2 | 7.3, 5.8, 7.4 | 27, 17, 13 |
| Limit: a bare round trip's p50 | New | 2.0, 2.0, 1.9 | 3.2, 5.8, 2.8 | 3.8, 9.4, 4.2 |
| | Old | 2.1, 1.9, 2.4 | 5.0, 3.4, 3.8 | 12, 7.3, 7.5 |
| A write's p99 | New | 7.7, 10, 8.3 | 22, 49, 33 | 114, 229, 117 |
| | Old | 11, 9.8, 13 | 46, 34, 37 | 646, 365, 1,158 |
| Limit: a bare round trip's p99 | New | 6.4, 7.5, 6.7 | 14, 32, 15 | 23, 53, 43 |
| | Old | 7.9, 7.2, 9.3 | 34, 30, 18 | 46, 59, 28 |
| A write's p99.9 | New | 12, 16, 14 | 34, 91, 55 | 155, 277, 226 |
| | Old | 18, 16, 22 | 88, 55, 70 | 688, 516, 1,191 |
| The slowest write | New | 22, 33, 26 | 58, 132, 75 | 189, 281, 265 |
| | Old | 28, 24, 37 | 125, 94, 100 | 692, 546, 1,200 |

| Age of the newest cut, ms | New p50 | Old p50 | New p99 | Old p99 |
|---|---|---|---|---|
| Both standby copies of half the shards hold it | 80, 79, 89 | 165, 184, 199 | 141, 194, 185 | 298, 1,226, 2,897 |
| Of 90% | 88, 92, 101 | 180, 200, 224 | 181, 215, 277 | 347, 1,545, 2,897 |
| Of all | 106, 126, 122 | 214, 255, 249 | 275, 325, 389 | 485, 7,372, 3,101 |
| Committed, as reported | 114, 134, 134 | 235, 287, 258 | 294, 337, 414 | 486, 4,376, 3,100 |
| Limit | 45 | 45 | 110 | 110 |

The new runs had 340, 343 and 307 surveys in 30 s, and the old ones 324, 351 and 265, so a p99 rests on three or four of them. A survey's own time is in each figure; they came 84 to 106 ms apart.
In the old build's second and third runs the source's leader gave up the lead under load, as "too slow for any node to follow its clock", and in the second the standby went on without one copy. The new build did neither.

| Of four cores, new: half; 90% of the machines | Source | Standby |
|---|---|---|
| The node computes | 0.24, 0.24, 0.24; 0.31, 0.32, 0.32 | 0.39, 0.40, 0.45; 0.48, 0.51, 0.48 |
| Its system calls, for the disk and to send | 0.37, 0.35, 0.35; 0.49, 0.45, 0.47 | 0.64, 0.54, 0.54; 0.71, 0.66, 0.76 |
| Taken by other tenants | 0.12, 0.16, 0.14; 0.63, 1.4, 0.60 | 0.08, 0.17, 0.11; 0.22, 0.38, 0.91 |
| Idle, while the disk works | 0.13, 0.13, 0.13; 0.17, 0.18, 0.17 | 0.29, 0.32, 0.33; 0.37, 0.34, 0.37 |
| Idle | 2.3, 2.2, 2.3; 2.7, 2.7, 2.6 | 1.7, 1.8, 1.8; 2.2, 2.1, 2.2 |
| Share of the time that the disk is busy, % | 36, 39, 36; 48, 54, 50 | 44, 46, 44; 50, 53, 76 |

All nodes took 332, 322 and 321 µs a write, against the old build's 321, 313 and 320.
Other tenants took 16, 26 and 18 cores in all during the new runs, and 26, 20 and 28 during the old ones. That favours the new build, so **these runs show no gain for a write on half or on 90% of the hosts**, where the builds overlap at p50 and p99.
**A cut's age has about halved.** It and the last host's p99 are lower in every new run than in any old one. The old build's cut is itself half as old as in the section above, so compare only runs made in turn.
A part of that gain may be in the report alone: the new build [leaves a node's wait for other clocks out](../bugs/wait-for-a-clock-counted-as-lag.md).

**The last ones were the busiest host, and slow machines.** The busiest has 11,900 writes a second, five times the mean, and lost only 0.11 to 0.15 cores. It was last in two new runs and third in the other, with a p99 of 114, 229 and 72 ms (old: 646, 74 and 1,158).
Counted from when a write was sent, its p99 was 12 to 14 ms: the rest passed in the client's queue.
The other five of each new run's six worst had lost 0.3 to 2.3 cores to other tenants, and 12 of those 15 had less load than the mean.
The three shards most often behind with a cut were, in seven cases of nine, on machines that had lost over a core. The other two were on the busiest host and on one with twice the mean load.

**What stands between the system and its limit.** The machines still mostly wait. A write is at 1.2 to 1.7 times a bare round trip on half of the hosts, and at 1.5 to 2.1 on 90%. The busiest host's p99 is at 12 to 39 times its own round trip's.
A cut is at 2.5 to 3 times its limit, and at 2.7 to 3.8 at p99. At p50, 80 to 90 ms pass until half of the shards hold it, the survey included. The slower half adds 26 to 47 ms, and the commit 8 to 12.
At p99 the last tenth of the shards adds about 100 ms: a cut waits for its slowest shard. These runs do not tell how much of the first 80 ms is the survey's.

## Commit 3833b579, at real size and with faults

Three questions are left that one machine cannot answer, since its cores are full at this rate:

1. Does the peak hold on 800 sparse volumes of 1 TiB and more, with scattered writes, local copies and a history? What limits it?
2. What does the loss of a source host, or of a standby node, cost at the peak?
3. What do the busiest host's writes wait for, and where does a cut's time go, without the survey's own?

The method is as above, but for 40 s at the peak, volumes of 1 TiB, and a history of an hour. The disks are ext4 without a journal, and the volumes start empty, so what was written fits in memory.
**The machines were far more crowded than before:** other tenants took 0.3 to 0.8 cores from the median source, and 1.4 to 2.3 at 90%. Do not compare these figures with those above.
Each row is one run, in the order made. Every promoted image passed with every answered write, and no audited lag was understated.

| Run; ms | A write's p50; p99 on half of the hosts | On 90% | On the last | Limit: a round trip, half | Lag p50; p99 |
|---|---|---|---|---|---|
| Calm, 45 s, with probes | 6.4; 28 | 18; 189 | 419; 7,100 | 4.1; 24 | 7,900; 9,900 |
| The same, 40 s | 6.1; 21 | 20; 127 | 57; 11,400 | 3.7; 21 | 3,100; 7,400 |
| Calm, 64 MiB, no history, 35 s | 6.6; 29 | 25; 260 | 50; 4,700 | 4.6; 29 | 380; 1,050 |
| A source host is lost | 4.4; 13 | 14; 96 | 4,600; 8,100 | 2.9; 14 | 390; 1,500 |
| A standby node is lost | 5.2; 20 | 15; 107 | 6,000; 15,300 | 3.3; 19 | 220; 760 |
| Scattered pages, 60 s | 7.2; 49 | 36; 2,000 | 820; 40,500 | 4.7; 28 | 14,400; 46,800 |
| 100,000 a second, 64 MiB, no history, 35 s, with probes | 5.4; 23 | 14; 84 | 29; 157 | 4.1; 22 | 3,000; 10,600 |

A lag's limit is still 45 ms, and 110 at p99. At the peak, the slowest client fell seconds behind in every run. Up to 1.2% of the group's writes stayed unsent, and 4% with scattered pages.

| Of four cores: half; 90% of the machines | Source | Standby | Source, scattered | Standby, scattered |
|---|---|---|---|---|
| The node computes | 0.28; 0.40 | 0.57; 0.64 | 0.34; 0.46 | 0.46; 0.55 |
| Its system calls, for the disk and to send | 0.35; 0.46 | 0.54; 0.66 | 0.57; 0.89 | 1.3; 1.5 |
| Taken by other tenants | 0.32; 1.4 | 0.36; 0.80 | 0.57; 2.0 | 0.23; 0.63 |
| Idle, while the disk works | 0.15; 0.21 | 0.33; 0.35 | 0.22; 0.29 | 0.13; 0.17 |
| Idle | 2.1; 2.6 | 1.6; 1.8 | 1.3; 2.0 | 1.1; 1.3 |
| Share of the time that the disk is busy, % | 42; 58 | 52; 64 | 54; 70 | 55; 70 |

The first two columns are from the run that lost a source host.

### Size costs little, and scattering breaks the peak

The wrong guess was that the first two runs showed the cost of size. The two with a fault had the same size, and the lag of small volumes.
But the mail load keeps a database's new pages within 2 MiB. So one run had 129,000 of its writes a second, and 21,000 pages of `scatter.py` over six more volumes of 1 TiB on each host.
**The lag then rose by a second each second, to 50 s,** five shards were left behind, and the busiest host's writes were slowed for 31 s. All 1.26 million pages were right afterwards.
The time went to the kernel: the standbys' system calls took 2.5 times as long, while their disks wrote a fifth less.
Four copies at the source stopped with "No space left on device" from a sync, though every disk had 16 GB free afterwards. ext4's reservations around each lone page are a guess at both.

### A lost machine

It was cut off, and lost power a second later. It was neither a leader nor a member of etcd.

| | A source host | A standby node |
|---|---|---|
| The lag's peak | 2.1 s; up to 0.7 before the loss | 1.4 s, and about 0.5 in the 7 s after the loss |
| Until its volumes took writes | 7.2 s | |
| The slowest write in the 10 s before; after: the median host | 22; 19 ms | 34; 34 ms |
| The same, on the worst host but the busiest | 614; 331 ms | 266; 1,393 ms |

The other hosts' slowest writes cannot be told from this day's noise. The heir's was 11 ms, for its own volumes.

### The busiest host waits for its client's depth

One log volume has 59% of that host's 13,600 writes a second, and the load keeps at most 64 in flight on a volume. A write was in flight for 8 ms, which allows 8,000 a second: just the mean rate, and two thirds of a surge's.
So the queue was full for 28 to 44 s of a run. At 100,000 a second it was full for 0.3 s, and that host's p99 was 10 ms.
About 6 of the 8 ms passed in the node. A sync took 1 ms at p50, and a mirror's answer about 2.5 to 3. The feeder has one exchange open at a time, so a write waits for the rest of one, and then for its own.

### A cut waits for its slowest shard

`probes.py` timed each step, with no survey. These are the 274 cuts of the last run's first 8.5 s, after which its leader gave up.

| Age of the median cut, ms | Half of the shards | 90% | The last |
|---|---|---|---|
| The source has fixed its position | 16 | 41 | 104 |
| It is compressed and sent | 19 | 48 | 116 |
| It has reached the standby's copies | 45 | 94 | 187 |
| It is durable there | 50 | 114 | 205 |
| It, or a later one, is proposed to etcd | | | 255 |
| Committed | | | 279 |

The committed cut's age was 305 ms at p50, and the surveys reported 308: they add next to nothing. The median shard is close to the limit.
The last ones were most often two hosts that had lost 2.5 cores each, and then two standby nodes. This does not split the 114 to 134 ms of the quieter day above.

### A starved leader stops the commits

In all three runs with probes the source's leader gave up the lead, as "too slow for any node to follow its clock". It had lost 1.3 to 2.6 cores to other tenants, and in the other runs 0.1 to 0.8.
So these runs cannot tell the probes' cost from a starved leader's. The first also had a standby node that had lost 2.2 cores, which was then replaced.
In the last run the second leader gave up too. Then nodes that could not reach the leader asked others to lead, and **17 nodes led within 7 s**. No cut was committed for 8 s, and then for 13 s.

## Commit 11b57141

The questions, which again need separate machines: does the peak now hold with scattered pages, after the changes to [first writes](../bugs/no-space-with-room-left.md), [checksums](../decisions/checksum-buffers.md) and [the sharing of the link](../decisions/unused-shares.md)?
And is the lag's p99 under 0.2 s at real size, also when a host dies?

One run of each, by the method above, with no probes, on other machines. Other tenants again took 0.4 to 0.6 cores from the median source, and 1.3 to 1.6 at 90%. So the second question stays open, and no host was made to die.
Both promoted images had every answered write.

| Run; ms | A write's p50; p99 on half of the hosts | On 90% | On the last | Limit: a round trip, half | Lag p50; p99 |
|---|---|---|---|---|---|
| Calm, 40 s | 4.1; 22 | 10; 112 | 2,300; 18,800 | 3.5; 19 | 266; 532 |
| Scattered pages, 60 s | 4.2; 19 | 8.3; 143 | 5,700; 14,900 | 3.2; 15 | 6,900; 11,400 |

| Of four cores: half; 90% of the machines | Source | Standby | Source, scattered | Standby, scattered |
|---|---|---|---|---|
| The node computes | 0.27; 0.37 | 0.48; 0.60 | 0.34; 0.46 | 0.50; 0.65 |
| Its system calls, for the disk and to send | 0.40; 0.48 | 0.68; 0.90 | 0.52; 0.66 | 0.67; 0.82 |
| Taken by other tenants | 0.63; 1.6 | 0.48; 1.0 | 0.40; 1.3 | 0.50; 1.3 |
| Idle, while the disk works | 0.15; 0.20 | 0.30; 0.34 | 0.21; 0.30 | 0.30; 0.34 |
| Idle | 1.8; 2.2 | 1.3; 2.1 | 1.5; 2.1 | 1.1; 1.8 |
| Share of the time that the disk is busy, % | 43; 60 | 54; 71 | 49; 61 | 50; 63 |

**Scattered pages now fill the link, and no longer the kernel.** The standbys' system calls took 0.67 cores, as in calm, where they had taken 1.3. No copy stopped, no shard was left behind, and no host's writes were slowed.
The lag still grew, by 0.2 s a second, but the link carried its whole cap of 300 MB/s, and the backlog grew by 112 MB/s. That load is more than this link can take.

**In calm the machines still wait.** A write on half of the hosts is at 1.2 times a bare round trip. Half of the shards held a cut at 126 ms, 90% at 170 and the last at 251, against a limit of 45.
A leader gave up the lead once, and the lag stayed under 0.6 s.

**The last one was again the busiest host.** A write was in flight there for 10 to 12 ms, beside a round trip of 4 to 6, so its client's 64 allowed 5,100 to 6,200 a second on the log volume. It left 2% and 0.4% of the group's writes unsent.
Sending frames during a slow exchange has not visibly helped it.

## Release 0.3.0

Three sittings, each on a fresh virtual AMD EPYC machine of 32 cores, with Linux 6.18 and ext4 on a virtual disk. The scripts are in `experiments/figures`. Runs took 30 s, today's load drove every build, and every run that ended passed its image check.
**The machines were crowded.** A turn of about four minutes lost 100 to 2,300 core-seconds to other tenants, where [earlier ones](rounds-and-hedging-together.md) lost under 5. Only the first half of the third sitting was quiet.
Times are p50; p99; p99.9; the slowest, in ms.

### Against 0.2.1 and the baseline

First 7dbe6635 and 36e4150e took three turns each, crowded. The last two rows are one run each, in the third sitting.

| The peak | Writes/s | Given up | A write | µs, all nodes | Lag p99, s | Mirrored |
|---|---|---|---|---|---|---|
| 0.2.1 | 141,807 | 72,566 | 37; 17,717; 19,596; 19,716 | 188 | 7.1 | 58 |
| | 144,899 | 0 | 30; 11,140; 12,885; 12,914 | 180 | 5.3 | 59 |
| | 145,377 | 0 | 23; 11,811; 13,422; 13,531 | 171 | 5.8 | 59 |
| 36e4150e | 132,684 | 284,861 | 73; 20,401; 28,454; 28,487 | 184 | 22 | 60 |
| | 149,545 | 0 | 8.5; 1,913; 2,080; 2,118 | 153 | 4.0 | 60 |
| | 149,324 | 0 | 9.4; 1,527; 1,946; 1,975 | 154 | 1.0 | 60 |
| 913db6fc | 150,016 | 0 | 5.4; 69; 164; 323 | 151 | 0.40 | 60 |
| fdda9af | 149,817 | | 1.5; 34; 79; 118 | | Not read | None |

The new build beat 0.2.1 in two turns, and lost the first. **The baseline's writes are quicker than today's.** It keeps no mirrors and no checksums. It ran in its own lab, with 64 writes in flight on a volume, and today's load could not read its lag.

| One host at 13,500/s | A write, in each turn | µs, all nodes |
|---|---|---|
| 0.2.1 | 0.67; 1.41; 1.85; 4.5, then 0.64; 1.36; 2.06; 7.6, then 0.95; 2.2; 3.4; 9.5 | 194, 188, 213 |
| 36e4150e | 0.66; 1.70; 3.51; 6.1, then 0.63; 1.51; 3.77; 9.2, then 0.76; 2.1; 5.1; 9.3 | 191, 185, 201 |

**Its p99.9 is 1.7 ms worse than 0.2.1's in every turn.** A trace on a busy machine showed no new long run of the loop, and twice as many syncs of checksum files in a checkpoint, for [their spares](../decisions/spare-checksums.md). That is a guess at the cause, and was not tried.

### Where a write's time goes at the peak

913db6fc, in the run above. The machine has 213 µs for each write, and 146 in a surge.

| Who | µs a write |
|---|---|
| Source: the loops | 57 |
| Its mirror lanes; shipping; the applier; urgent jobs; the rest | 17; 16; 6; 3; 2 |
| Standby, both copies | 50 |
| **All nodes,** against a floor of 90 | **151** |
| The load, etcd and the link, [as measured before](../decisions/crowd.md#what-it-gains) | 41 |

A profile of 13 + 3 nodes on four busy cores was flat: the kernel 41%, the node's own program 22%, the C library 13%, OpenSSL 10%. No function had over 2.7%.
In the run that collapsed, the spool and the mirrors' tails added 22 µs. So a machine that has fallen behind has more to do.

### The other runs

The manual has their figures. From 913db6fc: 2,500 and 50,000 a second and 4 KiB writes, all quiet, and 32 KiB writes, very crowded. The cells of `ceilings` last 30 s only with `long-ceilings.patch`: without it each ends once every place is written.
In short runs Tidemark had led at depth 128. Over 30 s it does not.

The second sitting ran fa313d8a with the pacing of moves: the cold standby, the burst, the handovers, 80,000 a second on tmpfs, and the peak with a lag of 17 s.
It was crowded, and an interrupted `bench move` had left its files on the disk, and perhaps its processes. There 13,500 a second on tmpfs gave 0.61; 8.3; 15; 34.

**What gave no figure.** `bench cold` at a source met that full disk, and in the third sitting had not ended after 400 s. `bench move --volume-size 4GiB` ended on 36e4150e, but not within 240 s with the pacing.
The peak at 100,000 a second followed the interrupted `bench cold`, in a turn that lost 1,991 core-seconds: it took 74,353 a second, with a p99 of 30 s and 13 shards mirrored. None of the three was traced.

A fourth, quiet sitting on 9aba52f1 showed that neither benchmark hangs. [A paced move](../decisions/fill-pace.md) takes about 28 s a GiB. `bench cold` at a source ended in 289 s, of which 30 were measured, with three shards mirrored.
It held 19,999 pages a second, with a p50 of 436 ms, a p99 of 2,785 and a slowest write of 2,840. That is one run, with no other build beside it.

### What stands in the way

| Aim | Measured | Why |
|---|---|---|
| The peak: p99 10 ms, lag 0.3 s | 69 ms, 0.40 s | A surge needs 192 µs a write and has 146. [Yielding](../decisions/crowd.md#yielding-with-a-guard) only moves the shortage to the lag. |
| 115 µs a write | 151 | No single item is large. It takes fewer wake-ups, copies and system calls on the whole path. |
| 0.4 ms over nbdkit at 2,500/s; 0.2 at 13,500 | 0.52; 0.5, 0, 0 | Not traced. A write waits for the later of its disk and its mirror. |
| p99 2.5 ms at 50,000/s | 16 | Not traced. nbdkit cannot hold that rate on this disk. |
| 150,000/s on one host | 73,000 | The loop took 13 µs a write, which is one core at that rate. It needs several serving threads. |
| 0.8, 1 and 2 times the better peer at depths 1, 16 and 128; 0.7 with 32 KiB | 0.68, 0.76, 0.92; 0.35 | Not traced. The disk takes each byte several times, and a long run includes that. |
| 30,000 cold pages/s at a standby | 24,800 | Not traced. |
