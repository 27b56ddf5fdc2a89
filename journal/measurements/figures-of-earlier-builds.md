# Figures of earlier builds

The manual had these until the fixes of the last round outdated them. They are of builds between 0.1.0 and the redesign's landing (637f221),
and "this" means that build. A sync then took one flush, and mirrors were given up when they were slow. The runs on separate machines cannot be repeated.

## On one machine

One virtual AMD EPYC machine of 32 cores runs 60 source and 12 standby nodes, both etcds, the link
(35 ms, 300 MB/s) and the load, and nothing else. Its 800 volumes of 1 GiB are on tmpfs. The load is
[`--mix peak`](../../docs/contributing/load-and-check.md#the-load), whose content shrinks to 0.67. Settings are the defaults. Each run lasts
10 s from idle, and the checker passed its image. The two builds ran in turn, three times each:

```sh
TMPDIR=/dev/shm python3 experiments/peak/steady.py build/bin/tidemark-lab NODE-PROGRAM --duration 10s [OPTION]
```

| Load | Build | Write p99, ms | Lag p50, ms | Lag p99, ms | Nodes' cores | Shards mirrored |
|---|---|---|---|---|---|---|
| 150,000 writes/s, `--no-replication` | This | 1.1, 1.0, 1.0 | | | 9.0, 9.3, 9.3 | |
| | 0.1.0 | 0.91, 0.74, 0.61 | | | 8.0, 7.8, 7.6 | |
| 150,000 writes/s | This | 1,393, 103, 71 | 352, 654, 277 | 2,181, 2,147, 772 | 22.2, 21.2, 21.2 | 0, 0, 0 |
| | 0.1.0 | 1,325, 508, 403 | 2,617, 319, 112 | 4,832, 1,225, 545 | 22.9, 21.1, 21.1 | 0, 0, 0 |
| `--rate 20000` | This | 2.4, 2.7, 2.6 | 67, 67, 67 | 82, 96, 82 | 10.2, 10.3, 10.3 | 0, 1, 0 |
| | 0.1.0 | 2.6, 2.6, 2.4 | 65, 67, 64 | 80, 86, 80 | 11.5, 11.9, 10.7 | 58, 58, 59 |

**At the peak this machine is out of cores, and the promise of 1 ms is missed** by both builds. This one
took 142,000 to 149,600 of the 150,000 writes a second. This build's rows were taken with next to no shard
mirrored. By default [all now are](../../docs/guarantees.md#p4-the-source-is-unharmed), which adds to these times. The unreplicated 0.1.0 does less: it keeps no
checksums, and answers plain writes before they are durable.

## On separate machines

A tenth of the design: 6 source machines of 2 virtual cores, 2 standby machines of 4, and 6 for etcd, each with
its own virtual disk. The 80 volumes of 1 GiB start empty, and what is written fits in memory. The link has
35 ms and 35 MB/s. Traffic passes through tunnels on the same cores, so a local round trip takes about 2 ms, and no
shard is mirrored by default. Each source machine runs [its part](../../docs/contributing/load-and-check.md#on-several-machines) of
`load --mix peak --rate 15000 --duration 15s`. The rows of a sitting ran in turn, and the checker passed each image.

| Sitting | Build | Write p99 of the median host, ms | Of the worst host | Lag p50, ms | Lag p99, ms |
|---|---|---|---|---|---|
| First | This | 3.7, 3.6, 3.4 | 5.8, 5.6, 4.3 | 73, 82, 73 | 99, 111, 146 |
| | 0.1.0 | 5.1, 5.1, 5.1 | 7.3, 7.3, 6.2 | 73, 76, 74 | 93, 96, 90 |
| | This, `mirrors = "on"` | 5.9 | 7.5 | 77 | 125 |
| Second | This | 2.1, 3.4 | 4.9, 4.1 | 74, 74 | 91, 90 |
| | This, without replication | 1.9, 1.8, 1.8 | 2.1, 3.0, 3.4 | | |

Replication added 0.2 ms in one run and 1.6 ms in the other, so **the 1 ms does not hold here either**. Runs this
short fall in the first lap of 0.1.0's journal, which is its slow case.

## Bursts and outages

`experiments/backlog/rows build/bin ROW` has the command of each row. Each figure is one run on a 32-core
AMD EPYC virtual machine, with a link of 35 ms. The image was right after every run. These had the
machine to themselves:

| Row | What | Result | Goal |
|---|---|---|---|
| `spool` | 1.2 GB of scattered, random 4 KiB pages after an outage, from the first byte to the commit. Both sites are on lab disks; the standby's writes such pages at 116 to 135 MB/s. | 249 and 257 MB/s | 240 MB/s: 80% of the link |
| `resync` | One host at 13 MB/s with a journal of 32 MiB: from the end of a 21 s outage until the lag is under 1 s | **2.4, 3.2 and 4.8 s**, of which 0.5 to 0.8 s to reconnect; the machine's host was busy | 1.1 s |
| `applier` | One host at 13,500 writes/s on cold volumes | 13,479/s, with a lag of 69 ms at p99 | All |
| `four-hosts` | Four hosts at 100 MB/s each for 15 s, on tmpfs: the way back, of the ideal time | 1.16 | 1.3 |
| `latency` | Added at p99 in a burst, an outage and a resync, each node on a disk of its own | **1.2**, 0.6 and 0.7 ms | 1 ms |

The two in bold are misses. A backlog of 250 MB is too short to fill the link for long: reconnecting takes up to a
second, and the windows of TCP and the pacer need another half to open.

For the rest, other work kept all cores busy (load average 30 to 80):

| Row | What | Result | Goal |
|---|---|---|---|
| `ext4`, `xfs` | A full volume of 1 GiB in 262,000 extents, against one of at most 5: its first copy | ext4 13.2 and 16.4 s, against 13.4 and 9.7; XFS 13.2 and 12.0, against 13.3 and 13.0 | 1.2 times |
| | 512 MiB of backlog by reference | ext4 4.1 and 7.6 s, against 5.0 and 4.1; XFS 3.9 and 3.7, against 6.8 and 5.2 | 1.2 times |
| | The longest 1 MiB write while it is trimmed in an outage | ext4 0.10 s, against 0.03; XFS 0.34, against 0.04 | None waits |
| `restarts` | The lag's peak through a rolling restart, of a burst's length; the way back, of the ideal time | 0.38; 0.93 | 0.40 (the floor is 0.33); 1.3 |

`experiments/backlog/uniform build` gives the applier's worst case: cold writes that each have a page of
checksums to themselves, where every request takes 1.5 ms. It applied 4,600 to 5,300 a second. Each costs up to
four requests, and fio got 20,000 a second from that disk.

`bench outage --writes 50000000 --set storage.spool_size=0B`, on tmpfs, where 99 writes in 100 are
write-zeroes of 4 KiB. They come as fast as they are answered, so they wait for the applier. The
standby's memory is from another run, which also drained.

| Time | Longest write | Source's peak memory | Standby's (goal for each: 512 MiB) | Change log |
|---|---|---|---|---|
| 754 s | 0.74 s | 377 MB | 146 MB | 270 MB |

[The journal](figures-of-0.1.0.md#twenty-minutes-above-the-link) has a burst of release 0.1.0
on separate machines.

## Losing a machine

`experiments/images/sick_machines.py` makes one of 6 hosts or 3 standby nodes sick under 15,000 writes a second. These are
single runs on one quiet 32-core machine, with volumes that fit in memory.

| Fault | Highest lag | Goal |
|---|---|---|
| A standby node's disk hangs; it is starved, and then dies | 0.48 s; 0.99 s | 1 s |
| A source's disk is slow; it hangs | 0.12 s; 0.28 s | 1 s |
| A mirrored source dies; the leader dies | 0.28 s; 0.58 s | 1 s |
| A source gets 1% of a core; the leader does | 2.3 s; 9.1 s | 2 s, missed |
| Two hosts with no mirrors die, one after the other | Newest image: 5.3 s | 6 s |
| A source's packets take 5 ms more | 5.2 s; newest image: 5.1 s | 16 s; 6 s |

A node that falls silent costs 3 to 4 s in the simulator.

The longest write on another host was 11 to 57 ms in those runs, which misses the goal of 10 ms. When the leader
changes, the longest write on another host is 7 to 9 ms with 60 hosts (`experiments/scale/lose-the-leader`,
three runs). The goal is 10 ms. With only 8 cores for those hosts it is up to 23 ms.

At 40,000 writes a second on 16 hosts, the source nodes use about 7.6 cores with mirrors and 4.7
without (`tidemark-lab bench steady --hosts 16 --rate 40000 --set replication.mirrors=on`).
[The journal](../decisions/takeover.md) has each run.

## Mending

`tidemark-lab up --hosts 1 --volume-size 1GiB`, with random data on ext4 and a 35 ms link. The node
was stopped, its file emptied, and the time taken from its start until `status` showed no bad block.
Each is the range of three runs, on 32 cores that other work kept at a load average of 50.

| Rebuilt | With its checksums | With those gone too |
|---|---|---|
| The source, across the link | 65 to 71 MB/s | 52 to 62 MB/s |
| A copy at the standby | 92 to 108 MB/s | 65 to 87 MB/s |

## Restore

`experiments/backlog/restore.py` restored 1.5 GB of random data onto an empty disk in 8.0 s, with the
command's start: 186 MB/s, and 210 to 245 while it moved data. That is one run over the lab's link of 300 MB/s and
35 ms, on tmpfs, with all 32 cores busy with other work.

## The NBD layer

These figures are for the NBD layer alone, in front of the tests' in-memory backend, against
`nbdkit memory 256M allocator=malloc`. Each is the range of three alternating one-second runs, on a
32-core AMD EPYC virtual machine that was busy with other work (load average about 35).

```
fio --name=x --ioengine=nbd --uri=URI --rw=randwrite --bs=4k --iodepth=32 --numjobs=1 \
    --size=256m --time_based --runtime=1 --group_reporting
```

| Load | Connections × depth | Tidemark, 1,000/s | nbdkit, 1,000/s | Tidemark, CPU µs each | nbdkit, CPU µs each |
|---|---|---|---|---|---|
| 4 KiB writes | 1 × 1 | 6–58 | 15–21 | 8–43 | 17–30 |
| 4 KiB writes | 1 × 32 | 80–109 | 40–53 | 2.5–3.6 | 11–12 |
| 4 KiB writes | 4 × 16 | 78–82 | 53–65 | 4–7 | 23–27 |
| 4 KiB reads | 1 × 1 | 40–53 | 12–19 | 8–10 | 26–34 |
| 4 KiB reads | 1 × 32 | 85–116 | 36–44 | 2.4–3.1 | 14–19 |
| 4 KiB reads | 4 × 16 | 82–92 | 109–115 | 3.4–4.7 | 17–21 |
| 1 MiB writes | 1 × 8 | 1.5–1.8 | 1.0–1.3 | 220–250 | 450–500 |
| 1 MiB reads | 1 × 8 | 1.7–2.0 | 1.2–1.4 | 220–290 | 500–710 |
| 256 KiB reads | 4 × 8 | 7–10 | 18–19 | 46–53 | 107–125 |

One thread serves all connections. nbdkit uses many, and reads faster over four connections.

## References, with encrypted data

Encrypted data costs no more processor time with references. With `bench steady --hosts 20 --standby-nodes 4
--content encrypted --rate 50000 --set replication.mirrors=off` on tmpfs, the nodes took 8.0 to 8.6 cores, against 8.2
to 8.7 for commit `0c472c1`, which has none. That is three runs each, in turn, on 32 virtual cores of a busy host.

## The load and the checker

Against 60 `nbdkit -t 1 file` processes on Unix sockets, with 800 volumes on tmpfs and mail content,
in a 32-core AMD EPYC virtual machine:

| Command | Result |
|---|---|
| `load --rate 150000 --duration 10s --threads 8`, three runs | 149,990 writes/s and 405 MB/s; p99 from due 0.43, 0.50 and 1.9 ms; 7.5 cores, 87% of it in the kernel |
| `load --rate 150000 --duration 67s --threads 8` | The rate held; p99 6.2 ms; 50 MB of memory |
| `check` of those 10 million writes (27 GB written) | 5.0 s; 490 MB of memory |

## Format 2 (commit 493d7fa)

Each row is three runs on one quiet virtual AMD EPYC machine of 32 cores, in turn with the other rows. The volumes fit in memory, and the checker passed each image.

### On a real disk

Six source and two standby nodes share one virtual disk with ext4. The script gives the disk space.

```sh
tidemark-lab bench steady --node-program NODE-PROGRAM --duration 10s \
    --hosts 6 --standby-nodes 2 --rate 5000 --volume-size 256MiB [OPTION]
experiments/peak/disk-space build/bin/tidemark-lab NODE-PROGRAM
```

| Settings | Shards mirrored | Write p50, ms | Write p99, ms | Lag p99, ms | Nodes' cores | Disk at the source and the standby, MiB |
|---|---|---|---|---|---|---|
| Defaults | 6 | 1.9, 1.7, 1.7 | 12, 8.3, 8.9 | 81, 77, 79 | 3.3, 3.2, 3.2 | 543 and 1,112 |
| `--set replication.mirrors=off` | 0 | 1.7, 1.5, 2.0 | 7.2, 7.8, 11 | 74, 74, 80 | 2.5, 2.5, 2.7 | |
| `--no-replication` | | 0.93, 0.91, 1.0 | 4.1, 4.0, 4.0 | | 1.1, 1.1, 1.1 | |
| Release 0.1.0, defaults | 6 | 0.85, 0.82, 0.83 | 3.3, 4.6, 4.7 | 71, 72, 72 | 2.6, 2.6, 2.6 | 490 and 975 |

**The promise of 1 ms is missed here**, where both sites share the disk. Release 0.1.0 does less: it keeps no checksums, and answers plain writes before they are durable.

### At the design's peak

The same machine runs 60 source and 12 standby nodes, the link and the load. The 800 volumes are on tmpfs, and 150,000 writes are due each second.

```sh
TMPDIR=/dev/shm tidemark-lab bench steady --duration 10s [OPTION]
```

| Settings | Shards mirrored | Thousands of writes/s | Write p99, ms | Lag p99, s |
|---|---|---|---|---|
| Defaults | 58, 60, 60 | 103, 131, 114 | 13,020, 5,838, 11,010 | 7.7, 1.0, 3.3 |
| `--no-replication` | | 150, 150, 150 | 2.1, 2.6, 3.6 | |

**One such machine cannot carry that load with replication**, so the writes queue. This does not tell what 72 machines would do.

## The manual between 0.2.1 and 0.3.0

Unless said, each cell is three runs on one quiet virtual AMD EPYC machine of 32 cores, in turn with the other rows. The volumes fit in memory, every shard was mirrored, and the checker passed each image.
Runs of 3 s leave a p99 noisy. Only the peak, one host's runs of 30 s and the lost host were measured on commit f7c9431e or shortly before. Of the rest, only the first table has the fixes of 0.2.1.

### What the fixes of 0.2.1 cost

`tidemark-lab bench host --servers replicated --rate 2500 --duration 3s`, with 0.2.0 and commit `94721f9b` in turn.

| | Added options | 0.2.0, ms | 0.2.1, ms |
|---|---|---|---|
| A mirrored write, p50 | | 0.52, 0.60, 0.61 | 0.65, 0.60, 0.68 |
| p99 | | 1.2, 1.6, 1.4 | 1.6, 1.5, 1.7 |
| A mirrored read, p99 | `--page-reads 0.6` | 1.2, 1.2, 1.3 | 1.5, 1.4, 1.6 |
| An unmirrored write, p50 | `--set replication.mirrors=off` | 0.50, 0.57, 0.55 | 1.1, 1.0, 1.0 |
| p99 | | 1.1, 1.3, 1.1 | 2.2, 2.0, 2.0 |

With reads, the nodes used about 27% more processor time.

### On a real disk

`tidemark-lab bench host --rate 13500 --duration 30s`. The loaded host has eight cores and a virtual disk with ext4, which has a write cache and no FUA.

| 13,500 writes/s | Write p50, ms | p99 | p99.9 | Slowest | Nodes' µs a write | Lag p99, ms |
|---|---|---|---|---|---|---|
| nbdkit with FUA | 0.48, 0.51, 0.51 | 1.1, 1.3, 1.2 | 1.6, 2.2, 1.7 | 6.4, 4.5, 5.9 | 120, 120, 120 | |
| Tidemark | 0.62, 0.59, 0.58 | 1.6, 1.5, 1.4 | 3.8, 3.6, 3.6 | 5.9, 5.0, 6.9 | 183, 178, 179 | 67, 67, 67 |

Tidemark adds up to 0.5 ms at p99, and up to 2.2 ms at p99.9. Other rates and conditions, on an earlier build and with `--duration 3s`:

| Writes/s | Server | Write p50, ms | Write p99, ms | Processor time for a write, all nodes, µs |
|---|---|---|---|---|
| 2,500 | nbdkit with FUA | 0.42, 0.41, 0.41 | 0.80, 0.79, 0.82 | 152, 154, 156 |
| | Tidemark | 0.62, 0.55, 0.60 | 1.5, 1.3, 1.4 | 473, 435, 455 |
| 13,500 | nbdkit with FUA | 0.61, 0.61, 0.58 | 1.5, 1.4, 1.4 | 143, 143, 136 |
| | Tidemark | 0.84, 0.85, 0.75 | 1.7, 1.9, 1.6 | 209, 211, 203 |
| | With local copies | 0.77, 0.79, 0.79 | 1.6, 1.7, 1.5 | 211, 220, 222 |
| | In a burst | 0.70, 0.77, 0.79 | 1.8, 2.0, 1.7 | 192, 200, 194 |
| | In an outage | 0.82, 0.75, 0.79 | 2.1, 1.8, 1.7 | 172, 172, 174 |
| | In a resync | 0.67, 0.82, 0.85 | 2.2, 2.4, 3.0 | 210, 224, 218 |
| 50,000 | Tidemark | 1.5, 1.8, 1.6 | 3.0, 5.4, 3.0 | 97, 97, 98 |

With no backlog, the lag's p99 was under 75 ms. No cut held a write for over 0.6 ms. Against nbdkit, **the promise of 1 ms is kept up to 13,500 writes a second, but for one run of a resync.**
The tail depends on Linux 6.12 or later, where a journal's thread can preempt others. These runs had 6.18.

### One host's most

`tidemark-lab bench ceilings --duration 300ms --volume-size 64MiB`. Thousands of random requests a second at depths 1, 16 and 128: the lowest and highest of the runs.

| | nbdkit | qemu-storage-daemon | Tidemark, replicating |
|---|---|---|---|
| Cached reads, 4 KiB | 11–12; 147–160; 247–294 | 9–11; 44–58; 53–66 | 7–9; 96–131; 263–331 |
| 32 KiB | 11; 110–132; 149–166 | 8–9; 31–41; 29–45 | 6–9; 91–122; 114–193 |
| Cold reads, 4 KiB | 6; 46–50; 83–98 | 5; 17–19; 17–18 | 5–6; 35–40; 81–95 |
| 32 KiB | 5–6; 34–37; 41–46 | 4–5; 13–15; 9–14 | 4–5; 28–33; 43–56 |
| Durable writes, 4 KiB | 3.5–3.9; 24–25; 35–36 | 2.3–2.7; 17–24; 23–38 | 2.1–2.4; 16–18; 40–52 |
| 32 KiB | 2.9–3.1; 18–19; 11–16 | 2.3–2.9; 15–18; 23–30 | 1.5; 7–8; 9–10 |

### At the design's peak

`tidemark-lab bench peak --volume-size 32MiB --duration 30s`. The same machine runs 60 source and 12 standby nodes, the link and the load. The 800 volumes are on tmpfs, and 150,000 writes are due each second.

| Thousands of writes/s | Write p50, ms | p99 | p99.9 | Slowest | Nodes' µs a write | Lag p99, s |
|---|---|---|---|---|---|---|
| 150, 150, 150 | 5.3, 4.9, 5.1 | 46, 35, 51 | 153, 145, 182 | 205, 230, 232 | 153, 149, 150 | 0.54, 0.55, 0.39 |

**That load fills one such machine**, so writes queue in its surges, and the promise of 1 ms is missed. Cuts held writes for up to 15 ms. Without replication the p99 is 1.8 to 2.4 ms.
The journal has [the method and every run](../measurements/rounds-and-hedging-together.md).

Where at least eight nodes share a machine, and one for every two cores, they [take their events in rounds](../decisions/crowd.md) while it is full. A write, and the end of a cut's hold, may then come 4 ms later.

On 72 virtual machines of four cores, with local copies and a slow round trip of 2 ms inside a site, every run held the rate. In runs of 35 s the median host's p99 was 7.7, 10 and 8.3 ms, where a bare round trip's was 7.
The worst host's was 114, 229 and 117 ms, and the lag's 0.29, 0.34 and 0.41 s. The journal has [the method](../measurements/where-the-time-goes.md), and [a lost host, a burst and a disaster](../measurements/sixty-machines.md) at that rate on an earlier build.

### A change of host

`tidemark-lab bench handover`, with all nodes on one disk. No answered write was lost, and none failed on another host.

| | Its volumes took no writes, s | Other hosts' slowest write, ms | Greatest lag, s |
|---|---|---|---|
| `move` | 1.2, 1.1, 1.3 | 30, 14, 15 | 0.35, 0.73, 0.73 |
| `move --home` | 1.2, 1.1, 1.2 | 11, 24, 14 | 0.34, 0.72, 0.73 |
| A host is lost, and nobody acts | 5.5, 5.5, 5.4 | 51, 37, 59 | 0.86, 0.87, 0.84 |

### A terabyte

Scaled up from each job's speed once it is under way, in `tidemark-lab bench bulk --volume-size 768MiB`: cold disks that take 5 ms a request and are simulated in memory, a link of 300 MB/s, and no clients.

| Job, for one shard | MB/s | Hours for a terabyte |
|---|---|---|
| A first copy | 238, 211, 219 | 1.3 |
| Onto an equal seed; one run, on four busy cores | 236 | 1.2 |
| A restore | 207, 185, 195 | 1.4 |
| A rebuilt standby node | 241, 247, 236 | 1.2 |
| `verify` | 759, 677, 789 | 0.4 |
