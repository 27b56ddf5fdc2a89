# Which exchanges bound the leader's clock

The windows that this describes have given way to [cuts that are placed afterwards](placing-cuts.md).

## The problem

A node vouches only if a later exchange confirms the bound that it used. The narrowest bound, from
the best recent exchange, gives the shortest holds. But a later exchange must then be as good as the
best, in both directions, on all 60 nodes, or the cut fails.

## First options (commit fdda9af)

Simulated: 60 nodes, about 150,000 requests a second, 4 s, one seed, one-way delays drawn evenly
from the range. Each cell is complete cuts / marked cuts (a cut marked just before the 4 s may
complete inside them). None of this was measured on real hosts.

| One-way delay | Best exchange | Ranked | Ranked, padded | Ranked, fresh |
|---|---|---|---|---|
| 50–250 µs | 153/160 | 160/159 | 160/159 | 160/159 |
| 50–1000 µs | 25/160 | 108/108 | 106/107 | 106/110 |
| 50–2000 µs | 0/142 | 51/58 | 51/56 | 56/62 |
| 50–4000 µs | 0/14 | 0/15 | 0/9 | 0/46 |
| 500–1000 µs | 60/126 | 61/60 | 61/62 | 65/65 |
| 700–900 µs | 45/45 | 20/38 | 20/38 | 50/51 |
| 700–1500 µs | 0/21 | 0/20 | 0/20 | 5/42 |
| 1000–1100 µs | 0/24 | 0/24 | 0/24 | 0/28 |

- **Best exchange:** the best of 16 in each direction, plus 20 µs. At 50–250 µs its bound is 195 µs
  wide, but retries put the p99 from mark to outcome at 28 ms. It collapses with more jitter.
- **Ranked:** the exchange three quarters of the way down from the best, or a better one as the
  width nears the hold limit. The bound is 435 µs wide, and the same p99 is 6 ms. It lost to the
  best exchange at 700–900 µs, where it chose a bound too wide to hold for.
- **Padded:** also widen the window to the limit of the rank that was rejected. The guess was that
  low ranks fail their checks for want of room. It completed no more cuts.
- **Fresh:** fall back to the best exchange above 1.7 ms, and probe about every 12 ms while the bound
  is wider than 1 ms. A long period had made exchanges up to 1 s old, and their drift allowance
  alone added up to 500 µs, which lengthened the period further.

Using several exchanges widens the clock assumption, from one fault between two exchanges to one
fault in 1.5 s.

## Slow networks and busy machines

"Ranked, fresh" left two gaps. Around a mean round trip of 2 ms it completed almost no cuts. On a
busy machine, waits for a processor went into every exchange.

- **Kernel timestamps.** Both ends date a message by its packet, and the leader reports how long
  the probe lay there. The safe conversion from wall-clock time needs no detection of steps: of the
  two gaps between the clocks, before and after, take the one that makes the arrival later.
- **The core and the room.** Safety needs only the best earlier exchange in each direction. The
  rest of a window is room for the check, so a hold that runs short of time now gives up that room
  and not the cut. Before, a window that was too wide fell back to no room at all.
- **Quicker retries.** Checks follow each other at once, up to 48.
- **The period follows real holds.** It used to follow the widest bound of any node, which ignores
  both the other nodes and the replies that hide behind a sync.

The lab: 60 hosts, 800 volumes on tmpfs, 12 standby nodes, 50,000 mail-like writes a second for
12 s, on 32 cores shared with other jobs (load average 26 and 33). One run each; both images passed.

| | Before | After |
|---|---|---|
| Width of a bound, median over nodes | 810 µs | 229 µs |
| Complete / marked cuts | 227 / 232 | 491 / 491 |
| Replies held; of those, over 1 ms; over 2 ms | 6,823; 945; 67 | 1,536; 20; 6 |
| Longest hold, with the scheduler's part | 10.2 ms | 5.0 ms |
| Lag p50; p99 | 103; 241 ms | 78; 285 ms |

A run this short takes its p99 from its first moments, when the idle period of 250 ms still shows.
[barrier-cut.md](barrier-cut.md) has more runs.

Simulated as above, but for 3 s after a warm-up, and with no kernel timestamps. "Oldest" is the
greatest age of the newest complete cut; the link adds to it. No hold passed 2 ms.

| One-way delay | Complete / marked | Oldest |
|---|---|---|
| 50–250 µs | 120/120 | 28 ms |
| 50–1000 µs | 120/120 | 56 ms |
| 50–2000 µs | 108/110 | 102 ms |
| 50–4000 µs | 44/45 | 218 ms |
| 500–1500 µs | 62/62 | 105 ms |
| 700–900 µs | 63/64 | 64 ms |
| 700–1500 µs | 50/49 | 144 ms |
| 800–1200 µs | 48/50 | 162 ms |
| 900–1100 µs | 0/58 | |

Keeping 32 exchanges of any age up to 1 s was a mistake: their drift allowance made the bound
790 µs wide at 50–250 µs. Dropping those over 300 ms old brought it to 529 µs.

## Near the hold limit

On 60 real machines a round trip of 1 to 2 ms let only 93% of cuts complete, and 74% in a long burst.
The simulator gives such figures once timers are like a busy machine's: up to 150 µs late, and for
8% of the time 1 to 3 ms late. It shows two causes. Neither was confirmed on those machines.

- **One very late timer cost the next cuts.** The margin for a late timer is twice the mean lateness,
  up to 500 µs. One timer 2 ms late added 250 µs to it, for about a second, though no margin would have
  covered that timer. With 60 nodes some node was always short of room. A timer now counts as at most
  500 µs late.
- **A cut waits for the unluckiest node's checks**, a dozen or more round trips in a row. After a failed
  check, three now overlap, and a node makes up to 128. Overlapping exchanges share their delays, so
  only one of them joins the bound: with all, the bound grew and more cuts failed.

60 nodes, about 150,000 writes a second, 10 s, one seed. "Stalls": that share of messages waits up to
5 ms more, with all behind it. Age is that of the newest complete cut, at p50 and p99; the link adds to it.

| One-way delay, stalls | Complete / marked, before | After | Age before, ms | After |
|---|---|---|---|---|
| 600–1100 µs, 10% | 236/237 | 220/220 | 56, 90 | 53, 89 |
| 600–1400 µs | 213/213 | 195/195 | 56, 98 | 43, 76 |
| 650–1500 µs, 1% | 184/196 | 178/178 | 74, 149 | 52, 91 |
| 700–1200 µs, 10% | 179/202 | 184/185 | 77, 158 | 59, 95 |
| The same, and four nodes a second pause for up to 100 ms | 161/201 | 180/183 | 81, 215 | 64, 145 |
| 750–1200 µs, 10% | 56/193 | 176/177 | 160, 722 | 63, 110 |
| 800–1200 µs | 1/193 | 164/171 | | 47, 90 |

Under 0.9% of replies were held for over 1 ms in every run. On these networks the leader handles 15 to
20% more bytes. With the link's 40 ms or so, lag at p99 is still above 100 ms in every row.

On the real machines that build did worse: 45 to 80% of cuts completed, and the leader's host was
swamped. The simulator does not charge the leader for a message. So checks now overlap only while a
round trip is under 9/8 of the hold limit, and stop at 64 (`d457cf3`). That was no better, so the overlap
is gone, and the table describes a build that we did not keep. [The runs](../measurements/full-size.md#the-leaders-queue)
that decided it favour fewer probes. In the simulator that costs: at 800–1200 µs the age is 63 and 178 ms.

| Also tried | Result |
|---|---|
| Replacing a failed cut at once, on borrowed time | The first guess, and kept. Alone it gave almost nothing (age p99 201 ms to 196): most failures are known only when the next cut is under way. |
| Eight checks in flight; more room, or less, at either edge; 128 exchanges in the bound | Within the noise, or worse. Each 100 µs of room costs about 12 ms of period. |
| More room at the close while no reply would wait over 1 ms | 2 ms younger, but over 1% of replies were slow. |
| Narrowing a window by exchanges after the announcement | Little, once the margin was mended, and it gives up "the window is fixed". |

## When messages cost time

The simulator had charged nothing for a message, so it had praised changes that failed on real
machines. `src/replication/cut/tests/tunnel` now puts a queue in front of each of 60 machines, which are 1 to 2
times slow, stall a tenth of the time and add 150 to 300 µs each way. The leader also has 2,000 other
messages a second. We did not know the real costs, so we used three models:

| Model | A message costs the tunnel, the loop | An idle tunnel wakes in |
|---|---|---|
| Cheap | 10 µs, 10 µs | 80 to 250 µs |
| Middle (in the tests) | 15 µs, 10 µs | 50 to 200 µs |
| Dear | 25 µs, 15 µs | 30 to 100 µs |

The middle one shows what the real machines did: failures in streaks, worse with more probes and
with a slower leader. Checks that queued failed, were repeated at once, and so kept the queue standing.
Their exchanges then pushed the good ones out of the bound, and the next cut was too wide to hold for.

Each cell is the p99 age of the newest complete cut in ms, with a leader that is 2 and 1.3 times slow,
over 15 s at 150,000 writes a second. The link adds about 45 ms. One seed, or the mean of two where marked *.

| | Cheap | Middle | Dear |
|---|---|---|---|
| Before * | 104, 68 | 680, 107 | 14,980, 1,046 |
| First checks spread over 6 ms, not 1.5 | 141, 78 | 977, 152 | 7,221, 658 |
| The leader paces all checks | 115, 84 | 143, 72 | 410, 191 |
| And the last nodes overlap four checks, up to 48 | 88, 57 | 208, 56 | 1,479, 489 |
| And room for the median exchange, not the best quarter | 84, 62 | 100, 53 | 693, 138 |
| And a node adds its last exchange's queueing to its gap | 93, 66 | 93, 56 | 177, 64 |
| The same, without overlap, up to 24 checks, half the probes between cuts (kept) * | 102, 71 | 98, 60 | 150, 66 |
| And a deputy, after 6 s (kept) * | 82, 72 | 50, 60 | 48, 48 |

In the last row every cut completed, to the nearest percent. Under 1% of replies waited over 1 ms in every row.
The price of the wider room is a longer period where messages are cheap: with the better leader the
median age there rose from 34 to 44 ms. None of this has run on separate machines yet.

| Also tried | Result |
|---|---|
| A fixed slot for each node's first check, not a random one | No better |
| Three times the queueing in the gap | Fewer failures in the dear model, but 25 to 60 ms older in the others |
| Room for five or six eighths of the exchanges | Safer in the dear model, 5 to 15 ms older in the others |
| No probes between cuts | Once 2.3 s at p99 |
| 64 exchanges in the bound; only the last 150 ms; more or less room at the opening | Within the noise |

### A deputy

This was in 0.1.0, and [has gone since](grid.md#the-deputy).

Moving the site's whole leadership would cost four handshakes a node and a gap in the cuts. And one
cannot tell from the bounds alone whether the leader is the slow one. So only the cuts move, and only
after a trial in which every node times both machines. That
also leaves the channels open: in a lab of 8 hosts, built to hand over every 0.7 s, every cut completed
and the greatest lag was 80 ms. The same build passed 2,000 simulator seeds.

- With three nodes, one noisy result moved the cuts between equal machines. The gain that is needed now
  grows as the results get fewer.
- After the first handovers the period jumped to 250 ms. The estimate of the period for holds
  multiplied the share of slow replies by the mean of the recent gaps, and counted the gap before a term's
  first cut. It counted an idle site's gaps too, so every load on a slow network began that way. That
  may be why the real runs were so much better [without their first second](../measurements/full-size.md#the-leaders-queue).
- If the deputy dies in silence, cuts stop until its channels time out after 2 s, as with the leader.

## What still fails

No bound is narrower than the shortest round trip to the leader, so from about 1.75 ms no window
fits in 2 ms, and from 1.45 ms if timers are often late. `replication.cut_hold_limit` lets an operator trade the pause for the lag. Exchanges
between every pair of nodes would need only a one-way delay, at 3,540 channels for 60 nodes. That
was not built. Between 1 and 1.75 ms, the longer period puts lag well above 100 ms.

A hold's timer is set within the limit, but a process without a core cannot answer, so on an
overloaded machine some holds pass 2 ms.

## Smaller choices

- The window is fixed at the announcement. It costs a few microseconds of drift allowance, and no
  later exchange can move a mark or a hold.
- A node marks all its shards at once and gives one verdict, so messages do not grow with shards.
  The price is that one shard's withdrawal fails the cut, which needed that shard anyway.
- A reply that cannot wait out the window goes at once. Holding it for 2 ms would save no cut.
