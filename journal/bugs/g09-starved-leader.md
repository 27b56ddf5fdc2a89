# G9: a starved leader keeps the lead, and a lost one costs twice its takeover (open)

**How it showed.** On 15 virtual machines at 37,500 writes a second, other tenants stole the leader's cores. It kept the lead while 27 to 34% of cuts failed, and the lag's
p99 reached 1.8 s. Once, a leader's silent power cut cost 6.7 s of lag, though the takeover took 3.3.

**Neither was reproduced,** so nothing was changed.

| Tried | Seen |
|---|---|
| The simulator, five hosts, light load. The leader runs 3 ms of each 5, 5 of 15, or 10 of 40. | At least 120 of 121 cuts complete, as with a starved follower. The lag peaks at 50 to 115 ms. |
| The simulator, three hosts, sleeps of under 50 ms. | With 2 to 11% of the time it kept the lead, and the lag peaked at 0.4 s. With about 1% it lost the lead, at 1.5 to 1.9 s. |
| A lab of five hosts at 500 writes a second. The leader is cut off, alone or with each member of etcd in turn. | The lag peaks at 3.2 to 3.3 s, in four tries. |

Both may need a load near the link's capacity. A leader steps down only for timers that are over 50 ms late (`site/stalls.h`), which a stolen core need not cause.

## A starved leader was slow to hear of its successor (fixed)

`SickMachine…LoneLeaderRuns2In500` passed by luck: 13 of 40 seeds were over its limit of 2 s, and the worst reached 2.9 s.
The old leader learnt from etcd that it was replaced, by a failed swap and a read. That took up to four of its wake-ups, and no cut completes until it follows.

| Tried | Peak lag |
|---|---|
| A member that has slept claims its shards after one exchange, not four | Unchanged in 20 seeds |
| The new leader tells the old one | 1.1 to 1.8 s in those 40 |

**Test.** `Election.AStarvedLeaderHearsOfItsSuccessor…`.

## One starved host cost a sound leader the lead (fixed)

On 72 crowded machines, with round trips of 4 ms, the source's leader gave up once or twice in each run, as "too slow for any node to follow its clock". By reading, it needed
only wide bounds all round and one shard that missed its cuts. Since cuts are placed afterwards, wide bounds are ordinary, and of sixty hosts one is often starved.

More than an eighth of the site must now miss its cuts, or some host for 5 s. Sites of up to eight nodes are as they were. The machines were not run again for this.

**Test.** `SlowNetwork.OneHostOfManyThatMissesCuts…`.
