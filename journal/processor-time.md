# The processor time of a write

## The problem

A write at 13,500 a second cost all nodes 200 µs, where 120 was the aim. Sixty hosts on 32 cores could not carry 150,000 a second.

## Method

Unless a table says otherwise, figures are from four cores of a shared virtual AMD EPYC machine, on tmpfs, with every shard mirrored and every image checked.
That machine's speed varied by a third within a minute, so small changes were timed **in pairs**: two light labs on the same cores at once.
`experiments/processor-time/` has what was not kept, and a patch that counts messages.

## The budget

Five hosts at 2,500 writes a second each, by each thread's `schedstat`. The cores were nearly full, and a write's p50 was 3 ms.

| Who | µs for a write | Times that it ran | Of which |
|---|---|---|---|
| Source: the loops, with their neighbours' tails | 98 | 0.93 | About 20 µs are cuts, acks and timers, which stay at 250 writes a second |
| `ship` | 17 | 0.07 | zstd 57%, references 8%, base64 7% |
| `tls` | 7 | 0.07 | The second neighbour's batches, and the link's |
| The applier; the journal's threads | 5; 4 | 0.02; 0.07 | The kernel's tmpfs is about half |
| Standby, both copies: the loops | 28 | 0.20 | About 18 µs stay at 250 writes a second, and 4 of those answered the benchmark |
| Appliers; journals; `unpack`; `tls` | 10; 6; 5; 4 | 0.15 | |
| The lab: its load; its link | 30; 8 | | libnbd makes two sends of each write |

The loops make 4 to 5 system calls for a write. Each second a host sends 80 messages for cuts, 70 batches, 20 reports for pacing and 8 notes, and gets 100 acks and receipts.
Over all the nodes' threads, system calls are 34%, OpenSSL 9%, zstd 8%, `malloc` 6%, `memmove` 5%, protobuf 5%, SipHash 1% and XXH3 1%. `epoll_ctl` is 0.8% and `timerfd_settime` 0.4%.

Two things explain why earlier savings showed nothing:

- **A nearly idle loop takes 100 µs each time that it wakes,** probably for its cold caches. So events matter, and functions do not.
- **The loops take whatever time is left,** by batching less. A saving shows as latency and not as processor time, until the machine is full.

## Kept

**A busy shard rests between mirror runs** (`src/mirror/headway.h`). Its exchanges ran back to back, though each write then waited for the disk.
In the simulator, 2,000 writes at 13,500 a second, with a disk of 0.5 ms and a round trip of 0.1:

| | Runs sent | p50, µs | p99 |
|---|---|---|---|
| Before | 1,430 | 632 | 804 |
| Resting for half of the neighbour's lead | 478 | 657 | 803 |

It gains nothing on tmpfs, nor where the neighbour waits for a core, as it did on the four shared ones.

**Two changes to the benchmark,** which are the lab's gains and help any build alike. `host` and `peak` ask for the lag every 29 ms, not 10: that was 15% of the standby's loops, and is 7%.
And `peak` keeps up to 1,024 requests in flight on a volume. With 64 it was no open loop for the busiest one.

## Rounds

On a crowded machine the NBD server left requests in their sockets, and took them every 1 to 3 ms. It began at a mean wait for a core of 0.3 ms, and stopped for clients that only waited for their replies.

| | p50, ms | p99, ms | All nodes' µs |
|---|---|---|---|
| 32 quiet cores, 100,000/s | 3.2, 3.0, 3.1 | 18, 13, 13 | 259, 261, 259 |
| With rounds | 5.6, 3.0, 2.8 | 847, 10, 13 | 290, 239, 240 |
| 150,000/s, 64 in flight | 10, 9.3, 9.3 | 2,600, 2,500, 2,000 | 194, 189, 190 |
| With rounds | 5.4, 7.0, 6.7 | 1,800, 2,600, 3,100 | 181, 179, 184 |
| One host at 2,500/s, beside three spinning processes on each of four cores | 1.2, 0.6 | 13, 9.3 | 192, 197 |
| With rounds | **4.8, 4.5** | 17, 19 | 220, 175 |

The run with 847 ms was the first after a build. **Not kept.** Rounds relieve a machine only if nodes are what crowds it. A real host has one node and a busy engine, as in the last rows, and a node cannot tell the two apart.

## Tried and dropped

| | Result |
|---|---|
| The whole loop wakes at most every 1.2 ms | 140 and 156 µs against 198 and 181, but each of a write's three steps then waits: a p50 of 3 ms even with cores to spare. |
| A loop that is slow to get a core encrypts up to 256 KiB itself | Five runs each: 164 to 170 µs against 163 to 171, and no better a p99. With frames of up to 1 ms on the loop's thread too, four each: 161 to 173 against 167 to 175. |
| jemalloc | In pairs: 1% of the source, and 4% of the standby. Not worth a dependency. |
| Its heap in huge pages | In pairs: 4 and 6% more. A fault may then wait for the kernel to compact memory, which was not measured. |
| ChaCha20 for AES-GCM | OpenSSL 3.0 runs it at 4 GB/s against 2.4 to 3.8 on this processor. In pairs: 0, 4 and 4%. It depends on AVX-512. |
| zstd with a smaller table, or at level -1 | On the load's text, 15% faster for 6% more bytes; 27% faster for 32% more. A smaller window did not speed compressing. |
| Sending the second neighbour only what the standby is late for | Not built. It would spare about 14 µs. But each time that the first is late, the second would need 70 ms of records at once. |
| Commits riding on the next batch's ack | Not built. About 1 µs, for 12 ms more of the lag that a source reports. |
