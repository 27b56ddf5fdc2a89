# A cut's stages, and what they cost

`experiments/lag/stages.py` times each stage at the last shard. Unless it says otherwise, a figure is from 32 virtual EPYC cores whose host was busy:
4 to 14% of their time was stolen. The build was e546d8ea with `stages.patch`, `switches.patch`, and a draft of the loops' rounds. Times are in ms.

## One host

`tidemark-lab bench host --servers replicated --duration 30s`: 13,500 writes a second, ext4, 16 cores, three shards mirrored. Two runs, with other labs on the other cores. Both images passed.

| Since the cut's moment | p50 | p99 | Age of the newest cut, p99 |
|---|---|---|---|
| Placed, and drafted | 0.6, 0.6 | 2.8, 5.7 | 26, 27 |
| Compressed and sent | 1.2, 1.2 | 4.7, 7.4 | 27, 28 |
| At the first copy | 19.4, 19.4 | 25, 29 | 46, 49 |
| Durable on both | 21.4, 21.4 | 34, 36 | 50, 54 |
| In etcd | 24.7, 24.9 | 39, 47 | 56, 64 |
| With the 17.8 by which [its date](../../docs/formats/shipping.md#dating-a-cut) must be early | | | 74, 82 |
| As reported | | | **99, 102** |

No stage waits for anything but its own work. The link takes 17.5, the period 25 and the date 17.8, so the least p99 that can be reported is 60.

The last 20 to 25 were the report's. By reading, [a node waited twice for a far clock](../bugs/wait-for-a-clock-counted-as-lag.md#a-second-wait). These runs were not repeated after that fix.

etcd takes 3 at p50, and 6 to 10 of the p99. A promotion takes the newest cut that all hold, so `status` could report that one. It does not: a copy that restarts may
no longer offer that cut, and the floor then voids it. The lag would have been understated.

## Surges on a link that is 88% full

`experiments/lag/surges.py BIN 32`: 8 + 3 nodes on eight cores, tmpfs, 30 MB/s. Two runs of each, side by side. The images were not checked.

| | Lag p99 | The first surge's peak | Later peaks | Drafted, p99 | At the first copy, p99 |
|---|---|---|---|---|---|
| As it is | 243, 242 | 471, 477 | 170 to 256 | 103, 131 | 189, 199 |
| With nudges | 211, 215 | 281, 282 | 166 to 233 | 130, 115 | 174, 165 |

**The target of 150 is missed,** and it is also [the floor](../decisions/horizon.md#what-is-left).

The kernel counted 36 to 49 retransmissions, all of them needless probes for a lost tail, for 100 drops or more. So the drops are the lab's own queue refusing a packet, of which TCP hears at once.
A connection with nothing else in flight then seems to wait for a timer of over 200 ms. A *nudge* is a keep-alive every 5 ms on such a connection, which makes TCP try again.
It mends most of the first surge, and none of the later ones. It is not in the product: it adds a timer to every stream, and was not tried against a link that drops packets further away.

A least timeout of 10 ms on the route, in place of 200, made it far worse: a p99 of 2,562 against 231, in one run each on a busy machine.

## 300 simulated hosts

`tidemark-scale --hosts 300 --network jittery --seconds 6 --seeds 1 2`, on e546d8ea: a p50 of 106 and 106, and a p99 of **202 and 154**, against a target of 200.
All 400 cuts were whole and in order, and no lag was understated.

## Processor time

The standby's profile is flat. Of 4 + 2 nodes at 10,000 writes a second on four busy cores, in shares of both copies:

| Loop | Journal and TLS jobs | Applier | Unpacking | | Kernel | `memmove` | OpenSSL | `malloc` |
|---|---|---|---|---|---|---|---|---|
| 49% | 19% | 18% | 8% | | 38% | 10% | 11% | 5% |

Acks are 3.5%, news of commits 1.4% and the benchmark's questions 1.8%. So only fewer events help much, which is [the period](../decisions/period-of-cuts.md).

Three smaller levers were tried at the peak, with the period growing, for 11 s each. That load had a fault which left a fifth of its writes unsent, so compare only within this table.

| | µs a write, all nodes | Lag p99 |
|---|---|---|
| As it is | 177, 171 | 898, 1,059 |
| A zstd frame for each batch | 182 | 1,078 |
| Batches of 384 KiB, not 128 | 186 | 1,174 |
| Both | 182 | 1,207 |
| A late shard passes over cuts | 185 | 1,443 |

**None showed a gain,** though twice as much time was stolen in those runs as in the first row's. None is in the product.

By itself a frame for each batch does save time, as its tables are small and warm. `experiments/lag/zstd-frames.cc`, on a busy machine:

| Size after; ns a byte to compress and to unpack | The load's text | Perl and Python |
|---|---|---|
| One stream, with a window of 2 MiB | 0.374; 9.2, 2.9 | 0.252; 8.7, 2.8 |
| A window of 128 KiB | 0.374; 8.0, 2.9 | 0.258; 6.5, 2.2 |
| Level -1 | 0.493; 7.2, 2.3 | 0.306; 5.3, 1.7 |
| A frame for each batch | 0.420; 5.2, 1.2 | 0.293; 4.4, 1.3 |

That would be 4 µs a write for 2% more bytes of mail, and 16% more of text. A real host has cores to spare, and the link has not.
