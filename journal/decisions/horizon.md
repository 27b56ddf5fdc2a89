# A surge waits at the sources, oldest first

## The problem

With `--mix peak` on a link that is 88% full, the lag's p99 was 340 to 508 ms. The surge leaves 80 ms of the link's time queued, and a calm lag peaks at 85.

## The trace

8 + 3 nodes on six cores, tmpfs, encrypted content, 30 MB/s and 35 ms. `experiments/lag/surges.py` samples the link's queue every 20 ms.

| ms into the surge | The link | Its queue, ms | Packets dropped | Lag, ms |
|---|---|---|---|---|
| 0 | 97% busy | 30 | 0 | 85 |
| 80 to 210 | 100% | 34 to 39, which is full | 81 | 127 to 176 |
| 250 to 630 | 97% | 0 to 36 | 4 | 222 to 546, rising with the clock |
| 680 | 104% | 15 | 0 | 99 |

The link never idled for long. Its queue overflowed, and one stream then stood still while the others sent newer data. The pacer needs two samples of 100 ms to see a queue, so it came too late.
My guess was TCP's retransmission timeout, but the kernel counted none. Which of TCP's timers held that stream was not traced.
With a queue of 300 ms and nothing else changed, no packet was dropped, and the p99 was 201. So the drops are the cause.

## Options

| Option | Verdict |
|---|---|
| Quicker grants from the leader | Not built. A receipt, a report and a grant take 100 ms, and the queue is full after 80. |
| A fixed window of bytes for each shard | Not built. A shard's bytes in one round trip vary by a fifth, so the unlucky would wait on an idle link. |
| **A window of time: only what was written within one span may be in flight** | Chosen. All shards wait in the same queue, so each advances by one span in each round trip. They stay level with no word between them. |

The span was tuned in the model of `horizon_test.cc`. These are means of twelve seeds, in ms: the longest queue; and the longest time from a cut until it has crossed.

| | 88% full | 50% full | 30% full, with hosts that delay receipts by 8 ms on average |
|---|---|---|---|
| One endless queue: the floor | 103; 99 | 21; 21 | -; 9 |
| 1.15 usual round trips | 43; 110 | 20; **41** | |
| **1.4 of the least, or 1.05 of the usual** | 36; 102 | 20; 22 | -; **64** |
| That, only after three receipts that are 15 ms late | **55**; 109 | 21; 21 | -; 54 |

A span under two periods holds back the end of every cut, hence the 41. Worse, a shard cannot tell a full link from a busy host, and no rule of its own was both early and sure.
The leader can: only a full link makes every shard's every receipt late. It remembers the rate at which that happened, and turns the horizon on above 60% of it.

At first a new leader also turned it on for its first ten seconds, so that no surge would go unprotected. On a link with room that was dear. In the model of sixty hosts
the lag's p99 rose from 64 to about 100 ms, and with 300 jittery hosts from 131 to about 300. So it is gone.

## Figures

All are from a busy machine, with the horizon on from the start. **The target of 150 ms was not met.**

| | Lag p99; greatest, ms | Drops |
|---|---|---|
| The lab above for 17 s, before | 424; 546 | 274 |
| The same, with a first draft whose span was 1.15 usual round trips | 163; 176 | 0 |
| That draft for 27 s, while writes' own p99 was 52 ms | 212; 256 | 48 |
| As chosen: `bench steady`, 6 + 2 nodes on four cores, 22 MB/s, 30 s, images checked | 224; 272, and 185; 214 | |

## What is left

- The first surge that a leader sees still overflows the queue. That alone can set the p99 of a run of 30 s.
- A surge of much over 1.5 times overflows it anyway, as the span does not shrink. Past eight cuts of backlog [the pacer](pacing.md) takes over.
- The reported lag includes one way across the link twice, since [a cut is dated](../../docs/formats/shipping.md#dating-a-cut) by an ack. Its floor in that surge is about 150 ms.
