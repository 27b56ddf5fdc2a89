# The cost of a write

## The problem

At 150,000 writes a second on 60 hosts, one 32-core machine is saturated. The source nodes took
10.3 cores without replication, 13.4 without mirrors, and 19.4 with the defaults, which reached
132,000 writes a second and a lag of 7 s. It is still saturated: the goal of 100 ms is missed.

All figures are from virtual AMD EPYC machines, with mail-like data that shrinks to 0.70. Each is
one run. "Stolen" is CPU time for which the machine waited for its host; runs with much of it say
little about latency. The checker passed every run.

## Where the time goes

One of four mirrored hosts at about 2,500 writes a second, on a busy machine, woke its loop 1.5
times and its sync thread 0.5 times for each write. Half of its CPU time was in the kernel:

| Share | Where |
|---|---|
| 14% | TCP sends, with the lab's firewall and the receiver's softirq |
| 14% | Switching threads |
| 11% | OpenSSL |
| 9% | zstd |
| 1.5%, 0.4% | `epoll_ctl`, `timerfd_settime` |

So the guess that timers and extra epoll rounds matter was wrong, and Asio stays. Messages and
wake-ups do. In a profile of the whole saturated machine, zstd had 20%, copying into tmpfs 10%, and
the load generator 12%.

## What was tried

| Change | Result |
|---|---|
| Sync on the loop while syncs take under 8 µs | Kept. It saves two wake-ups, but only on memory-backed storage, so tmpfs figures flatter a real disk by that much. |
| Feed the second neighbour every 10 ms, not 2 | A write then waits 10.5 ms when the first hangs, which the fault tests refuse. Kept at 8 ms. |
| One exchange with the first neighbour at a time | Kept. See the table below. |
| `"auto"` goes alone when a tenth of the waits pass 1 ms for 3 s | Kept. On the saturated machine every shard goes alone. |
| Background workers at nice 0, not 5 | Kept: median lag at the peak fell from 3.7 to 1.4 s. What it costs a write at light load was not measured. |
| A first window of 16 MiB, not 4 | Dropped. In the pacer's tests a cold shard got 121 cuts ahead of a hot one. |
| Nodes in the load's scheduling group, not one each (autogroup) | Not kept. Lag 0.25 s against 3.9, but the load stayed at 113,000 a second, with 65 s stolen. |

`bench steady --duration 10s` on tmpfs:

| Build and options | Writes a second | Source cores | Lag p50, p99 | Stolen |
|---|---|---|---|---|
| Before, 50,000 | 50,000 | 14.7 | | |
| First two changes and nice 0, 50,000 | 49,996 | 14.1 | 78, 220 ms (94 ms after the first 2 s) | 1 s |
| All, 50,000, mirrors on | 49,971 | 12.7 | 107, 166 ms | 61 s |
| First two changes and nice 0, mirrors off | 149,607 | 12.0 | 237, 923 ms | 4 s |
| The same, defaults | 140,815 | 20.7 | 1.4, 3.2 s | 5 s |
| All, defaults | 102,140 | 16.2 | 2.6, 3.9 s | 31 s |

The 14.7 to 12.7 is not proven: a machine that waits for its host batches more.

## One busy host never caught up

At 60,000 durable writes a second on one host the lag grew by almost a second each second, with the
link nearly empty. The first guess was that the network got only 50 µs of each long round of the
loop. Giving it a third of the loop changed nothing (2.1 s against 2.0 s after 3 s), but was kept.

The cause: the shard's journal is half full after 0.2 s, before TCP has opened its windows, so it
goes over to cycles by reference. Each read of those fetched one batch of 256 KiB, and first waited
for the applier's step of up to 4 MiB. It shipped 11 MB/s of 140. A read now fetches as much as the
window allows. The same load on a disk then peaks at 2.3 s, catches up, and has a median of 70 ms
after the first 2 s. The slow first second, 7 MB/s, remains.

## Latency on a disk

`bench latency --duration 3s`, added at p99, in ms:

| The standby's files | Burst | Outage | Resync |
|---|---|---|---|
| On the source's disk | 3.3 | -0.1 | 5.3 |
| On tmpfs | (the run without replication stalled) | 1.6 | 1.9 |

Sharing the disk is not the whole cause, and the rest was not found. In `bench peers`, plain writes,
which wait for no sync, had a p99 of 1.04 ms with replication and 0.24 ms without. So the next place
to look is what holds up the loop: a worker woken on its core, or a slice of TLS.

## Who gets the core

At a quarter of the peak on 8 cores, the machine was half idle, yet a write's p99 was 10 ms with
replication and 0.24 ms without. Every shard applies just after the same commit, so for some
milliseconds all cores run appliers, and a loop that wakes waits for the rest of a time slice.

`bench steady --duration 8s --volume-size 16MiB`, 15 hosts, 37,500 writes a second, tmpfs, Linux 7.3.
One run each, on four machines. A write's p99, and the lag's after the first 2 s, in ms:

| Lab's processes | Threads | Write, mirrors off | Mirrors on | Lag, off | On |
|---|---|---|---|---|---|
| A session each | As before | 11.5 | 12.7 | 96 | 457 |
| | The loop asks for a slice of 0.1 ms | 5.0 | 12.2 | 80 | 93 |
| | Workers ask for 30 ms | 5.7 | 7.0 | 245 | 87 |
| | Both | 8.1 | 9.0 | 93 | 95 |
| One session | As before | 7.2 | 15.6 | 84 | 107 |
| | Both slices | 3.8 | 6.3 | 141 | 86 |
| | Workers under `SCHED_IDLE` | 1.2 | 2.3 | 805 | 348 |
| | Both slices, workers at nice 10 | 1.4 | 4.5 | 80 | 100 |

`SCHED_IDLE` is best for writes and starves the shipping. We took the last row, but with nice 10 only
for the applier and checkpoints, for which the standby does not wait. With a session each, the
kernel's autogroups give every process an equal share and ignore nice between them. No real host
runs sixty nodes, so the lab now keeps them in one group. Part of the gain below is thus the lab's.

22 hosts and 56,000 writes a second on those 8 cores, old and new in turn:

| | Old | New |
|---|---|---|
| Write p99, defaults | 33, 23 | 5.9, 6.8 |
| Write p99, mirrors off | 20, 16 | 4.7, 3.3 |
| Lag p99 after 2 s, defaults | 805, 159 | 108, 114 |
| Source cores, mirrors off | 2.9, 2.9 | 3.3, 3.2 |

A loop that runs sooner batches less, which costs a tenth more CPU. On 32 cores with an older kernel,
at the full peak, the same change gained nothing: 141,000 to 147,000 writes a second, against 124,000
to 150,000. Cores were idle while writes queued for seconds, which pointed at the load's eight
threads. It now has twice as many.

Nice 10 has a price. Four hosts at 400 MB/s overload 8 cores; shards then fall to cycles by reference,
whose reads wait for the applier. Three runs each, in turn: with it a write's p99 was 53 to 310 ms and
the median lag 1.1 to 1.3 s; without it, 69 to 1,850 ms and 0.4 to 0.9 s. We kept it, as the primary
comes first. At a quarter of the peak the two were equal.

Wrong guesses:

- That the allocator matters. mimalloc and tcmalloc changed the source's CPU by under 2%.
- That the added latency on a disk came from the product. With one host on a quiet machine it is
  about 0.1 ms at p99.

## The whole peak on 32 cores

Two machines: an EPYC of family 25 under Linux 6.18 ("slow"), and one of family 26 under 7.3 ("fast").
On the slow one the peak took 28 cores: the nodes' loops 15.7, the load and the link 5.1, compressing
3.0, applying 2.4, unpacking 1.2 and etcd 0.9. No function of ours had over 0.5. In a small lab each write cost
the loops 1.2 thread switches, 2.8 `epoll_wait`, 1.5 `epoll_ctl` and 0.6 TCP messages.

`bench steady --volume-size 32MiB --set replication.mirrors=off`, 8 or 9 s, on the slow machine. One
figure a run, in ms. Each row adds to the last one that was kept.

| Change | Lag p50 | p99 after 2 s | Write p99 | Standby's cores |
|---|---|---|---|---|
| None | 315, 222 | 1,860, 457 | 43, 36 | 7.2, 6.6 |
| One sync and ack a cycle; a late overlay; no zeroing; harder levels only after 5 s | 212 | 487 | 72 | 6.8 |
| Batches from 64 KiB | 123 | 182 | 18 | 6.3 |
| The appliers' timers out of step (stays in the rows below, but not kept) | 117, 157 | 214, 537 | 16, 17 | 6.4, 6.3 |
| Batches from 128 KiB (not kept) | 104 | 143 | 9.0 | 6.1 |
| Shipping threads with a slice of 1 ms, preempting (not kept) | 1,330 | 2,450 | 108 | 6.2 |
| The same, and the applier's slice 2 ms (not kept) | 114 | 178 | 14 | 6.5 |
| The applier's slice 1 ms (not kept) | 106 | 172 | 9.6 | 6.3 |
| The loop's slice 3 ms, not 0.1 | 93, 93 | 123, 123 | 5.1, 5.4 | 6.4, 6.4 |
| Batches from 128 KiB (not kept) | 95 | 123 | 6.4 | 6.1 |
| Huge pages for the heap (not kept) | 92 | 120 | 5.4 | 6.3 |
| The applier's slice 3 ms, not 30 | 90 | 113 | 5.6 | 6.4 |

The second row's build also gave a lag of 3.6 s, as the first run after the machine booted. Another
sitting there lost 16 to 46 s to the host in most runs, and lagged by 0.7 to 2.6 s whatever we set.

We expected the gain from saved CPU, but the source's fell by only 3%: a loop with more time batches
less. Most came from the slice. Our reading is that a loop with 0.1 ms preempts the load's threads at
every request, which it could not do to a client on another machine. So we checked a busy host too: beside four
spinning processes on four cores, a write's p99 was 3.3 and 4.3 ms with 0.1 ms, and 3.2 and 3.3 with
the kernel's own 2.8. With 3 ms it was the same, but the lag's p99 was 105 and 124 ms, not 70. The
loop therefore keeps the kernel's slice, and the applier has 4 ms, so that the loop still preempts it.

With the defaults, on the fast machine, 20 s, old and new in turn, beside some light work:

| | Old | New |
|---|---|---|
| Lag p50 | 79, 91, 74 | 73, 76, 73 |
| Lag p99 | 138, 191, 208 | 155, 122, 130 |
| Write p99 | 8.5, 21, 11.5 | 8.9, 6.5, 6.5 |
| Longest hold | 4.9, 18, 5.5 | 9.7, 5.5, 5.8 |
| Source's cores | 14.9, 12.2, 12.7 | 14.6, 12.6, 11.1 |
| Standby's cores | 6.0, 5.3, 5.3 | 5.0, 4.4, 4.5 |

The goal is still missed. One run each of the new build gave a p99 of 147 ms with 0.1% loss, and 86 ms
at 250 MB/s of encrypted data, with every shard mirrored. At 50,000 writes a second a write's p99 was
1.4 ms. On the slow machine it was 3.9 ms before these changes and 3.3 after, so the 21 ms measured
earlier was probably time stolen by the host. Mirrors cost as much CPU as before: a fifth of a
mirrored loop is waking and switching, and the lab's firewall is 3.5%.

What is left:

- The first half second has up to 300 ms, since an idle site cuts every 250 ms.
- The slow machine cannot carry mirrors at the peak. Until they give up, after 3 s, it lags by 0.3 to
  0.7 s. Giving up after 0.3 s was tried once on the fast one (79 ms after 2 s, against 90 to 106), and not
  kept: a short hiccup would then cost a minute without mirrors.
- A shard that is alone sends two notes every 5 ms, which is up to 24,000 messages a second in all. That
  interval is what exposes an old disk, so it stayed.
- The first seconds of a backlog no longer raise zstd's level. Its effect was not measured alone.

Small reads were left alone. In one run of `bench transfer` they gave 624 MB/s beside the shipping
and 718 after it, against nbdkit's 530 and 489.

With both sites on one disk, `bench latency --duration 5s` still adds 3.1 ms at p99 in a burst and 4.0
in a resync (one run). None of these changes was aimed at that.

## With durable answers and checksums

The peak still took 21 to 22 cores of a slow machine (family 25), and the source's loops waited 24 s for a
core in each second. Profiles came from 8-core machines with 7 to 15 hosts.

| Change | Result |
|---|---|
| Records leave memory once applied, not at the checkpoint | Kept. Page faults had been a quarter of a standby's loop, and left its profile. |
| Peers read notes every 100 ms, under `SO_RCVLOWAT` | Kept. Notes no longer wake their peer. With the row above, the source took 13.4 cores against 13.7 to 14.4, in separate sittings. |
| `GOMAXPROCS` for the lab's etcd | Kept at 2. With 1 it took 0.7 cores against 1.0. This gain is the lab's, and helps 0.1.0 alike. |
| LTO, no PIE, no PLT | 13.1 + 7.4 cores against 13.3 + 7.3. Not kept. |
| tcmalloc; mimalloc | Within the noise, as before. Not kept. |
| The standby's loop as `SCHED_BATCH`; appliers as `SCHED_IDLE` | Write p99 26 and 42 ms against 22. Not kept. |
| All workers as `SCHED_IDLE` | At two thirds of an 8-core machine's share of the peak, write p99 7 and 20 ms against 11 to 118, but a median lag of up to 1.5 s. Not kept. |
| Workers, the standby and etcd on half of the cores | With cores to spare, write p99 1.4 to 1.6 ms against 2.8 to 6. Workers alone: no gain. So much of the tail on one machine is the other site's. Not kept, since real sites share no cores. |

Each is one or two runs. Taken with references and staging in layers, the nodes' CPU at the peak ended level with
0.1.0's: the source's fell by 1.3 cores and the standby's rose as much.

We expected a hot spot, and found none. At 333 writes a second a source's loop slept 768 times a second: about
300 for writes, 165 for the timer of notes, 120 for cuts, 73 for workers' reports, and the rest for channels'
ticks, pacing and reads of notes. Each cost about 80 µs in these virtual machines. A cut every 500 ms left the p99
at 2.1 ms, so holds are not the tail there. The notes' 5 ms stayed, since it bounds what an old disk can hide.

Not built: acks that only carry a commit could ride on the next batch's (half of all acks at light load),
the relay could pass batches on compressed, and the link's TLS could leave the loop.

## Peers

`bench peers --duration 1s --rates 60000`, on a disk:

| | p99 of FUA, flushed, plain (ms) | Durable writes a second | Per core |
|---|---|---|---|
| nbdkit | 0.88, 3.5, 0.27 | 7,656 | 7,644 |
| qemu-storage-daemon | 3.6, 3.7, 0.63 | 33,722 | 13,516 |
| Without replication | 1.4, 2.4, 0.24 | 59,912 | 44,124 |
| With replication | 3.1, 4.3, 1.04 | 59,825 | 38,712 |

The last figure is too good, since much of so short a load had not shipped when it ended. Over 10 s
it was 30,400, and the scenario now counts the CPU until all has shipped.

qemu runs without iothreads: with them, Debian's 7.2.22 aborts in
`nbd_blockdev_client_closed` when a client disconnects.
