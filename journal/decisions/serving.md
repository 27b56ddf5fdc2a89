# A write's way through its own host

## The problem

A write took 480 µs at depth 1, of which the disk needed about 230. Each frame went to a worker and back, which is two wake-ups. And an unreplicated node took
80 µs of processor time for a write, where a bare probe took 40.

One profile of a host's loop, at 2,500 writes a second on tmpfs and a busy machine, before the mirror's lane:

| µs | Where |
|---|---|
| 93 | The kernel. Waking another core is 30 of them, inside the sends. |
| 19 | OpenSSL and protobuf |
| 15 | The C and C++ libraries, of which 4 allocate |
| 38 | The product: the loop and channels 8, the store 7, NBD 6, mirrors 4, the front end 3, shipping 2 |

So a perfect rewrite of NBD, the front end and the store could save about 12 µs of 166. Many samples lie on the first instruction of tiny functions: after a sleep, each call costs a miss.
The path was therefore shortened, and not rewritten.

## How a loop can have a frame made durable

`experiments/journal/from-a-loop.cc`: 8 KiB in two places, 3,000 times in each way in turn. One run on four cores of a busy machine, on ext4 and a virtual disk with a write cache and no FUA.

| Way | p50; p99, µs | Its own threads' processor time |
|---|---|---|
| The loop blocks: the floor | 187; 357 | 59 |
| A worker, and back | 279; 453 | 117 |
| The loop writes, and a worker flushes | 217; 407 | 102 |
| io_uring: two durable writes | 216; 380 | 48 |
| io_uring: two writes, and then a flush | 266; 473 | 111 |
| io_uring: a write, linked to a durable one | 269; 445 | 76 |

Three ways were then built into the node.

- **Stay:** the frame goes to an urgent thread. If the loop is asleep when it ends, that thread runs the callbacks and sends the replies.
- **Offer:** the loop's own thread writes every frame, with the [spare](event-loop.md) behind it.
- **io_uring:** two durable writes from the loop, for frames of up to 64 KiB. It is `experiments/serving/io-uring.patch`.

`experiments/serving/rows`, on a quiet AMD EPYC machine of 32 cores. One host has eight, and that disk. Three runs in turn, of only 3 s and 0.4 s. Every shard was mirrored, and every image checked.
All but *before* have the shorter path below, and jemalloc.

| | 2,500/s: p50; p99, ms | 13,500/s | Source's µs there | 4 KiB at depth 1, thousands/s |
|---|---|---|---|---|
| Before | .69 .55 .57; 1.9 1.4 1.5 | .81 .75 .70; 1.8 1.9 1.4 | 129 125 124 | 2.1 2.6 2.4 |
| A worker, and back | | | | 2.3 2.4 2.6 |
| **Stay** | .59 .59 .54; 1.5 1.6 1.3 | .82 .81 .78; 2.0 1.9 1.6 | 125 125 126 | 2.3 2.6 2.7 |
| Offer | .68 .54 .60; 1.6 1.3 1.5 | 1.15 1.11 1.23; 3.0 2.6 2.9 | 110 111 113 | 2.0 2.5 2.5 |
| io_uring | .61 .60 .54; 1.5 1.6 1.4 | .68 .72 .68; 1.7 1.7 1.6 | 118 122 120 | 2.4 2.4 2.4 |

**The 60 to 90 µs of the probe hardly show in the node.** A guess: the mirror's answer took about as long as the disk, and an answer waits for both.
*Offer* loses, since a frame then waits until the loop has nothing else to do.

io_uring gains 0.1 ms of the median at 13,500/s, and nothing that these runs can tell elsewhere. It was not taken. By reading the kernel, and not by trial:

- A submission can block the loop. ext4 stamps the file's time in its own journal, which waits on a sick disk. A node with a hung disk must go on talking.
- A killed process does not wait for its writes, as it does with AIO. A late frame could land on the next run's log, so a start would need one more lock.
- Two durable writes may take two flushes, and some hosts refuse io_uring, so both paths would have to stay.

It deserves another trial on a disk with FUA or no write cache, where it needs no thread at all.

## The shorter path

| Change | What it spares a write |
|---|---|
| Urgent workers share threads, the warmest first, and *stay* | A wake-up for each slow frame or large TLS send |
| The store's turn after an append only starts the sync | One of two rounds of the applier, the checkpointer and the rest |
| Shipping hears nothing of writes that are not answerable yet | Two of three rounds of the sender and the outbox |
| An alarm that has become too early is left to ring | A `timerfd_settime` for each timer that is cancelled or moved on |
| Timers, tasks, a frame's own callbacks and small replies keep their memory | About five allocations. The wrappers of `WorkerGroup` still make two. |
| The journal is searched from its newest record | A dozen cache misses |

Each is worth 1 or 2 µs in the profile, which no run here could tell apart. **They were measured only together,** with `bench peak --rate 110000 --duration 6s`: 60 + 12 nodes on tmpfs, which filled that machine.

| | p50, ms | p99 |
|---|---|---|
| Before | 15.3, 6.0, 6.3 | 3,154, 108, 72 |
| After | 4.3, 5.2, 6.5 | 29, 39, 45 |

The first run was also the machine's first. On a full machine the processor time for a write stays at about 220 µs, since a faster loop batches less.

## What limits one host

| Limit | What was seen |
|---|---|
| The peak mix stops at 70,000 to 87,000/s | The loop takes 13 µs a write: 4 in `recv`, 4 in the product, 2 in vouchers, 2 to copy and allocate. Also, the load keeps 64 writes in flight on a volume, and the busiest has about a fifth of them. So 150,000/s needs answers within 2 ms, and one exchange at a time with a mirror took 3 to 5. |
| 32 KiB at depth 128 stops near 10,000/s | The disk takes 600 to 760 MB/s, and each byte is written to the ring and to its volume. A frame of up to 256 KiB is written twice more. A bound of 96 KiB with a stagger of 60 µs changed nothing: 9.4, 8.6, 8.5 against 8.5, 10.2, 8.3. |
| A write of 32 MiB holds reads for 4 to 7 ms | In one trace the loop's longest waits were 4 to 6 ms off its core, which the writer's own program had taken. With mirrors it was 11 to 16 ms. |

The next lever for the first row is to take `recv` off the loop. `experiments/serving/receive-on-helpers.patch` does so for busy connections, and passes the NBD server's tests.
In one pair of runs on an overloaded machine, an unreplicated loop took 6 µs a write with it and 8 without. That is no measurement, so it is not in the product.
