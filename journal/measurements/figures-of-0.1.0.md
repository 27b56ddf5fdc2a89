# The figures of 0.1.0

The performance page as release 0.1.0 had it. Its load was `--mix mail`, and "now" below means that release.

All figures are from virtual AMD EPYC machines. The load is open-loop and skewed (Zipf 0.6), with a mean
write of 2.7 KB; mail-like content shrinks to 0.67. The link has a 35 ms round trip and carries 300 MB/s.
Settings are the defaults unless a row says otherwise. Lag is what the standby reports. Each row is
one run unless it lists more, and the checker passed its image. [Bursts and outages](figures-of-earlier-builds.md#bursts-and-outages)
has the scaled-down backlog figures.

## On 60 source machines

800 volumes on 60 machines of 2 cores, with 20 standby machines of 4 cores and six for etcd. Disks are
ext4. Each source machine ran its own part of `tidemark-lab load`. The local round trip is 1 to 2 ms,
far worse than a data centre's. So only 7 to 10 shards kept their mirrors, and clock bounds were 1.2 ms
wide: a cut held over 2% of the replies, and a fifth of those for over 1 ms.

| 150,000 writes/s of mail for 30 s | Default, three runs | Barrier, two runs | Goal |
|---|---|---|---|
| Lag p50, ms | 84, 80, 82 | 7,700, 7,500 | |
| Lag p99, ms | **166, 124, 127** | 14,900, 14,900 | 100: missed |
| Cuts that completed | 99.7, 99.9, 99.6% | 0.7, 0.7% | |
| A write's p99 on the median host, ms; 0.8 without replication | **2.3, 2.3, 2.2** | 2.4, 2.2 | Adds 0.25: missed |
| The same on the worst host; 1.8 without | 4.6, 3.7, 9.4 | 4.0, 3.7 | |
| p99.9 on the median host; 2.3 without | 4.4, 3.9, 3.7 | 4.0, 3.7 | |
| The slowest write; 10 without | 29, 26, 30 | 22, 26 | |
| Holds over 2 ms | 0.08, 0.05, 0.04% | 1.0, 0.7% | None: missed |
| The longest hold, ms | **6.0, 3.7, 4.1** | 5.7, 7.9 | |
| `promote`, s | 0.38, 0.33, 0.30 | 0.35, 0.27 | 2 |

The run without replication lasted 20 s. With 4 hosts and a fifteenth of the load the median lag was 60 ms.
The likely causes of the rest are a link that is about 90% full, and the slow round trips that check each cut.

A barrier (`cut_method = "barrier"`) cannot finish in 2 ms on this network, so only the patient cut of
every 15 s completes. That is why bounded time is the default.

The next two runs are from [earlier builds](full-size.md), on other machines of the same kind.

### Twenty minutes above the link

Encrypted data at 400 MB/s, then at 150 MB/s, with 256 MiB journals and `save_size = "14GiB"`. The
128 MiB volumes wrapped many times; folding saved 0.1% of the data, which would add 2 s to the lag.

![Lag and backlog through the burst](monday.png)

| | Result | Goal |
|---|---|---|
| Lag when the burst ended | 293 s | 340 s |
| Highest lag, 6.5 minutes later | 392 s | |
| The backlog of 114 GB drained at | 145 MB/s, 97% of the spare link | 90% |
| Promotable | At every sample, one a second | |
| Cuts that completed | 97% | |
| A write's p99 on the median host, on the worst | 1.4 ms, 20 ms; 0.75 ms, 1.8 ms without replication | Adds 1 ms: missed on the worst |

The lag is under the floor of 300 s because the load wrote 397 MB/s. The site was promoted with 53 GB
still to cross, and the image was right against all 201 million writes.

### A power cut at the peak, then a rolling disaster

With `mirrors = "on"`, one machine lost power under 150,000 writes/s and was taken over; the lag
peaked at 1.0 s. The link then dropped, the site died 8 s later, and the promoted image had lost the
last 8.3 s. On the other hosts no write failed until then. A write's p99 was 3.5 ms on the median host
and 25 ms on the worst, and the slowest took 50 ms: mirrors on such a network cost far more than 1 ms.

## On one machine

32 cores run all 72 nodes, both etcds, the link and the load, on tmpfs under Linux 7.3, and nothing else.
At the peak they have little to spare: beside other work, or on a slower machine, shards give up their
mirrors and [the lag is higher](one-machine-runs.md#on-a-quiet-machine). Rows marked * ran beside
a compiler on four cores, on an earlier build.

| `TMPDIR=/dev/shm tidemark-lab bench ... --volume-size 32MiB` | Lag p50, ms | Lag p99, ms | Write p99, ms | Goal for the lag |
|---|---|---|---|---|
| `steady --duration 20s`: 150,000 writes/s, three runs | 67, 66, 66 | **101**, 91, 92 | 3.6, 3.3, 3.5 | 100 ms: met in two of three |
| The same with `--no-replication` | | | 0.2 | |
| The same with `--content encrypted --rate 250MB/s` | 59 | 78 | 1.9 | 100 ms |
| The same with `--loss 0.1` | 72 | 129 | 3.6 | 250 ms |
| `steady --content encrypted --rate 291MB/s --duration 600s` * | 530 | 3,400; at most 6,400 | 35 | Under 30 s |
| `promoted --duration 300s` *: 150,000 writes/s | | | 7.7 | Takes the peak |

At the peak, **replication adds over 3 ms to a write's p99**, where the goal is 0.25 ms and the promise 1 ms.
Its p99.9 is 6 ms, and the slowest write takes 24 to 29 ms. All shards but at most one were mirrored, so each
write waits for two nodes to get one of the shared cores. For the same reason **the longest hold took 3.1, 1.7
and 2.9 ms**, where 2 is allowed; half of the holds took at most 0.26 ms. In the ten minutes one took 125 ms.

291 MB/s, or 97% of the link, is the highest encrypted rate that was tried. An idle site cuts only
every 250 ms, so the first half second of a load shows up to 340 ms of lag. The lab's link has an MTU of
65,000. At 1,500, a step from idle to a quarter of the peak costs a second of up to 0.5 s of lag, in TCP's slow start.

| | Result | Goal |
|---|---|---|
| `promotion`, with 4.6 GB not yet applied | 0.42 s | 2 s |
| Memory of the largest source node at the peak | 44 MB | 256 MiB |
| `idle`: CPU of a source node | 0.7% of a core on average, in each of three runs; **5%** at the busiest | 1% |
| `steady --hosts 600 --standby-nodes 60 --rate 10000 --duration 12s`, with 8 MiB journals and 2 MiB volumes, three runs | Lag 150 ms at p50, and 222, 220 and 216 ms at p99. The busiest source node takes 0.5 of a core, and etcd 0.8 ([growth](scale.md)) | 250 ms |

At 600 hosts the leader cuts only every 120 ms, to keep up with its messages.

With `cut_method = "barrier"`, a quarter of the peak on 8 cores gave a lag p99 of 90 to 96 ms against
77, and 93 to 97% of cuts completed against 99.8% ([runs](../decisions/barrier-cut.md)).

### Daily work at 800 volumes

`bench operations`, at 5,000 writes/s, mostly beside other work that filled the machine. [The journal](return-trip.md) has earlier runs.

| | Result | Goal |
|---|---|---|
| A drill is ready, at the committed cut or in the past | 0.53 s, 0.56 s | 2 s |
| Volumes are unwritable in a switchover, each way | 0.49 s, 0.75 s | 2 s |
| `rejoin` | 3.7 s; the link carried 0.72 of what the sites changed | 1.2 |
| `salvage` of 54 MB; `verify --repair` of one bit | 0.9 s; 1.8 s | |
| `promote --at`, some seconds back | 3.5 s | |
| `reload` that adds a volume; that adds a host; three runs | 4 to 7 s; 4 to 18 s. The longest write took 65 to 760 ms, and 19 to 133 ms with no reload | No stop |

### Against the baseline

50,000 writes/s for 30 s, by the commands in [the baseline](baseline.md), three runs each,
in turn, on 32 cores under Linux 6.18. The baseline has no mirrors and one copy at the standby.

| | Baseline | Now |
|---|---|---|
| Lag p50, ms | 74, 71, 71 | 70, 68, 68 |
| Lag p99, ms | 105, 114, 143 | 98, 86, 85 |
| Write p50, ms | 0.27, 0.25, 0.25 | 0.69, 0.65, 0.60 |
| Write p99, ms | 3.5, 1.8, 1.9 | 4.3, 2.9, 2.6 |
| CPU of the source and standby nodes, median | 214 s, 52 s | 470 s, 106 s |

Mirrors take about 1.8 times the source's CPU, and the second copy twice the standby's
([runs](one-machine-runs.md#what-mirrors-and-the-second-copy-cost-on-disk)).

### Against other NBD servers

`bench peers --rates 100000 --duration 3s` and `bench transfer`, both with `--bandwidth 300MB/s`: one host
with 14 volumes, so no mirrors, on 8 cores and ext4. Each cell is the median of three runs. The others do
not replicate. qemu runs without iothreads, with which Debian's 7.2 aborts when a client leaves.

| | nbdkit | qemu-storage-daemon | Tidemark, unreplicated | Tidemark |
|---|---|---|---|---|
| p99 at 2,500/s: FUA, flushed, plain (ms) | 0.61, 0.67, 0.23 | 0.61, 0.75, 0.27 | 0.74, 0.73, 0.22 | 0.80, 0.80, 0.27 |
| p99.9 | 0.80, 0.80, 0.29 | 0.85, 0.89, 0.33 | 1.2, 1.1, 0.33 | 1.7, 1.3, 0.42 |
| Slowest write | 1.2, 1.3, 0.32 | 3.0, 1.2, 0.44 | 1.7, 1.9, 0.36 | 2.5, 1.6, 0.73 |
| Durable writes/s, of 100,000 offered | 16,429 | 50,573 | 99,975 | 99,979 |
| The same, per core | 14,556 | 20,027 | 66,081 | **49,023** |
| Writes of 1 MiB, MB/s | 1,330 | 882 | 1,600 | 1,250 |
| Reads of 1 MiB, of 4 KiB, MB/s | 3,450, 701 | 1,490, 491 | 9,770, 745 | 4,410, 617 |

Per core that is 2.3 to 2.5 times the best of them, where the goal is 2. Replication adds at most
0.25 ms at p99 against either nbdkit or no replication, which is the goal. Large reads and writes meet
theirs. Small reads vary: 12% below nbdkit's here, and 18 and 14% above in two single runs of
later builds, the last with 744 MB/s against 655.
