# One unpacking, sync and ack for each cut

## The problem

A host at 2,500 writes a second sent about three batches for each cut. Each cost the standby a trip to a worker, a sync on both copies, a receipt and two acks.
The aim was to halve the processor time of shipping and the two copies. **That was missed:** it fell by about an eighth.

## Each change alone

`tidemark-lab bench host --rate 2500 --servers replicated` on tmpfs, with all nodes on four cores of a shared machine, by each thread's `schedstat` over 4 s.
Times vary by a fifth from run to run, so the table counts how often threads ran in a second. One figure a run.

| | Source's `ship` | First copy's loop | Its `unpack` | Second copy's loop |
|---|---|---|---|---|
| Before | 205, 205, 241 | 953, 917, 1,087 | 170, 170, 205 | 736, 728, 776 |
| A batch for each 128 KiB, not 64 | 144 | 793 | 112 | 669 |
| Batches wait at the standby for the one that ends the cut | 177 | 657 | 61 | 618 |
| No receipts while acks are prompt | 209 | 929 | 178 | 717 |
| The second copy acknowledges no commit that it holds | 202 | 913 | 166 | 699 |
| All four | 157 | 685 | 58 | 597 |

The third and fourth each spare a message, but their gain is within the noise.

| µs for a write | Before | All four |
|---|---|---|
| Both copies, 2,500/s | 148, 138, 162 | 124\*, 120\*, 127 |
| Both copies, 13,500/s | 58, 63 | 53, 52 |
| Source's `ship`, 2,500/s; 13,500/s | 21, 21, 23; 15, 15 | 18\*, 18\*, 18; 14, 14 |

\* With empty batches sent from the loop, which was dropped.

The lag's p99 at 2,500/s was 70 to 78 ms before, and 71 or 72 after. At 13,500/s the cores were overloaded: 83 and 106 before, 138 and 95 after.
Sixty hosts were not run. There, more bytes now leave together at each cut, which by arithmetic may add 3 ms of lag.

## What is left

At 13,500/s, before these changes, these went by the byte: zstd 8 µs and 3 to undo it, the relay's TLS and TCP 6, and applying 4.6 on each of three copies.
At 2,500/s a fifth of the standby's loop answers the benchmark's own questions for the lag.

## Tried and dropped

| | Why |
|---|---|
| Batches of 256 KiB | 2 µs less at the source, but nearly all bytes would leave at the cut: 15 ms of the link at the peak, by arithmetic. |
| Relaying batches still compressed | Not built. By the profile it spares about 3 µs of TLS and TCP, and costs 4 of unpacking. |
| Sending empty batches without the worker | Spares only an idle shard's 50 wake-ups a second. A host whose worker hung then went on bringing cuts, which a test of `Stragglers` rules out. That build also failed `BadPaths.ABusyHost…`, which was not traced; without it five seeds pass. |
| Listing anchors without a branch | 6.4 GB/s against 5.9 on noise, for twice the code. |

## One stream on 10 Gbit/s

Not improved, beyond wider vectors for the spool's and staging's hashes, which were not timed. `experiments/backlog/standby.py stream` is for measuring it.
On four shared cores a stream of noise made 220 and 250 MB/s, with `unspool`, `ship` and the applier each at half a core. For 1 GB/s:

- 32 MiB unacknowledged allow at most 960 MB/s at 35 ms, before any sync.
- Spans lie just over the node's `M_MMAP_THRESHOLD`, and page faults and unmapping were about half of `unspool`'s time.
- The search for references goes on though the worker is what holds the stream back.
