# Which exchanges bound the leader's clock

## The problem

A node vouches only if a later exchange confirms the bound that it used. The narrowest bound, from
the best recent exchange, gives the shortest holds. But a later exchange must then be as good as the
best, in both directions, on all 60 nodes, or the cut fails.

## Options

Simulated: 60 nodes, about 150,000 requests a second, 4 s, one seed, one-way delays drawn evenly
from the range. Each cell is complete cuts / marked cuts (a cut marked just before the 4 s may
complete inside them). None of this was measured on real hosts.

| One-way delay | Best exchange | Ranked | Ranked, padded | Ranked, fresh (chosen) |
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
  To try it, set `rank` to zero in `ClockBound::window`.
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

## What still fails

With a round trip of 2 ms, no window fits in the hold limit, and a busy site completes only the
patient cut every 15 s. Kernel packet timestamps could narrow the bound; the network interface does
not carry them.

## Smaller choices

- The window is fixed at the announcement. It costs a few microseconds of drift allowance, and no
  later exchange can move a mark or a hold.
- A node marks all its shards at once and gives one verdict, so messages do not grow with shards.
  The price is that one shard's withdrawal fails the cut, which needed that shard anyway.
- A reply that cannot wait out the window goes at once. Holding it for 2 ms would save no cut.
