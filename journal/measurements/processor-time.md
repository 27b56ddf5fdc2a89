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

**A busy shard rests between mirror runs** (`src/replication/mirror/headway.h`). Its exchanges ran back to back, though each write then waited for the disk.
In the simulator, 2,000 writes at 13,500 a second, with a disk of 0.5 ms and a round trip of 0.1:

| | Runs sent | p50, µs | p99 |
|---|---|---|---|
| Before | 1,430 | 632 | 804 |
| Resting for half of the neighbour's lead | 478 | 657 | 803 |

It gains nothing on tmpfs, nor where the neighbour waits for a core, as it did on the four shared ones.

**Two changes to the benchmark,** which are the lab's gains and help any build alike. `host` and `peak` ask for the lag every 29 ms, not 10: that was 15% of the standby's loops, and is 7%.
And `peak` keeps up to 1,024 requests in flight on a volume. With 64 it was no open loop for the busiest one.

## The peak on 32 quiet cores

`bench peak --servers replicated --volume-size 32MiB --duration 3s`, in which 146,000 writes are due each second. Three runs in turn. The first three rows leave out a run on a cold machine, at 76,000 to 106,000.
Rows from the third on each add to the second. \* marks a run with 59 of 60 shards mirrored.

| | Thousands/s | p50, ms | p99, ms | All nodes' µs | Lag p99, s |
|---|---|---|---|---|---|
| 64 in flight | 142, 142 | 10, 9.7 | 2,200, 2,200 | 193, 191 | 0.4, 0.6 |
| **1,024 in flight** | 142\*, 146 | 12, 8.1 | 491, 64 | 193, 182 | 1.2, 0.4 |
| Cores apart | 145\*, 144 | 9.7, 12 | 545, 365 | 191, 188 | 1.3, 1.0 |
| Encrypting and frames of up to 1 ms on the loop's thread, and no short slice | 147, 146, 146 | 7.9, 9.2, 9.2 | 199, 112, 143 | 181, 178, 179 | 1.0, 0.8, 0.6 |
| Rounds of up to 6 ms | 146, 146, 146\* | 6.1, 5.8, 6.2 | 126, 81, 68 | 174, 173, 173 | 0.7, 0.8, 0.6 |
| Both of those | 146, 146, 146 | 6.6, 5.9, 6.4 | 65, 48, 64 | 168, 165, 169 | 0.7, 0.4, 0.7 |
| A cut every 45 ms | 146, 147, 146 | 8.8, 9.3, 9.0 | 172, 294, 102 | 181, 188, 184 | 0.8, 0.5, 0.6 |
| The heap in huge pages | 146, 146, 146 | 12, 9.6, 11 | 256, 252, 403 | 190, 185, 184 | 1.0, 0.8, 0.9 |

The fourth row's frames would put a real disk's syncs on the main thread, where by reading a hung one could hold up a signal.

**Both targets are missed, and this is the limit.** The machine has 219 µs for each write, and the lab takes about 35. The nodes fit the rest only with batches of several milliseconds.
At 100,000 a second and a p50 of 3 ms, a write costs them 260. No single item that is left is over a twentieth of that.

## Handing less over in a crowd

In a trace of full cores, a loop was preempted in up to 70% of its runs, and each hand-over queued twice.
Once the loop takes 0.3 ms to wake, a node with `crowding.patch` encrypts up to 256 KiB itself, and stops [keeping cores apart](../decisions/cores-apart.md).
With six hosts at 15,000 a second on four cores, in turn, a write's p99 went from 1,258, 596 and 130 ms to 596, 61 and 31, and the lag's from 796, 494 and 386 to 625, 246 and 158.
The loops used the freed cores: 130, 137 and 140 µs became 128, 154 and 154. The encrypting alone saved about 2%, which is within the noise.
On 32 cores, these were timed only by the switches of `switches.patch`, in the next table.

**Not kept yet.** With four labs on four cores, `test_leader_on_a_slow_network_gives_up_the_lead` failed 8 times of 8 with it, and 3 of 8 without. The cause was not traced in either.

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
| jemalloc | In pairs: 1% of the source, and 4% of the standby. Not worth a dependency. |
| Its heap in huge pages | In pairs: 4 and 6% more. A fault may then wait for the kernel to compact memory, which was not measured. |
| ChaCha20 for AES-GCM | OpenSSL 3.0 runs it at 4 GB/s against 2.4 to 3.8 on this processor. In pairs: 0, 4 and 4%. It depends on AVX-512. |
| zstd with a smaller table, or at level -1 | On the load's text, 15% faster for 6% more bytes; 27% faster for 32% more. A smaller window did not speed compressing. |
| Sending the second neighbour only what the standby is late for | Not built. It would spare about 14 µs. But each time that the first is late, the second would need 70 ms of records at once. |
| Commits riding on the next batch's ack | Not built. About 1 µs, for 12 ms more of the lag that a source reports. |
