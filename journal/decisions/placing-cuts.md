# Cuts that are placed afterwards

## The problem

On 72 real machines the lag's p99 was 310 to 690 ms, where the floor is about 45. [The model](../../docs/contributing/benchmarks.md#large-sites-in-simulated-time)
of those machines gave the same, and showed why. Each host fixed a window around a cut beforehand, and then repeated its check until an exchange happened to fit
it. Half of all cuts failed, and 94 in 100 with 300 hosts. Yet a mirrored write lasts about a round trip anyway, and that room was unused.

## Why it keeps real-time order

**Assumed,** as before: two steady clocks differ in speed by at most 250 ppm, never go back, and have at most one jump or stall between them in 1.5 s.

A cut's *moment* is when the leader's clock first exceeds its time. It is one instant for all shards. The cut is right if, on every shard, each write inside was submitted
before the moment and each write outside was first shown after it. A write that depends on an outside one is then outside too.

1. An exchange that the leader answered before the moment bounds the node's reading at the moment, on both sides. That holds unless a fault lies between the two.
2. So does an exchange that the leader answered after the moment.
3. All that a cut uses lie within 1.5 s, so there is one fault at most. If it comes after the moment, every earlier exchange is right. If before, every later one.
4. A fault may span the moment: the node's clock stalls across it, or the leader's jumps over it. It moves the offset of the two clocks one way only, so the offset at the
   moment lies between those before and after. Each side is then right about one edge.
5. So the *hull* of the two intervals contains the node's reading at the moment. Its end may be cut back to the arrival of the first later answer, which follows the moment by cause.
6. A clock never goes back. So a request that came before the hull came before the moment, and a reply that left after the hull left after it.
7. The node puts inside exactly the requests that came before the hull, and vouches only if no other was answered before its end. A reply that is still to come follows a later answer.

A journal is in order of arrival, so that is a prefix. Three things adjust it, and each keeps both conditions:

- A cut cannot lie before its mark, since all before that may have been shipped. If a request before the mark does not precede the hull, the node does not vouch.
- A later cut takes in what an earlier one did. That came before the earlier moment.
- A shard leaves out what it cannot answer yet when the cut is complete. That will be shown after the moment.

**Holds are no part of the argument.** They only make step 7 likely to succeed. Nor is the tally: a cut is right across whichever shards placed it, and the standby commits only one that all offer.

**Reads.** A read shows a write, so it counts as that write's reply. If the write has been answered, the read comes later and adds nothing. So only a read that overlaps a waiting write, or comes while a write is held, is noted.

**The date,** for P3, is the earlier of two. One goes back from a later probe's departure on the boot clock, by the leader's reading, and is late only if the leader's clock stalled after
the moment. The other goes on from the mark by the earlier exchanges, which are right in just that case.

## Options

`tidemark-scale`, seed 1, 3 to 6 simulated seconds at 150,000 writes/s, with a period of 25 ms (30 with 300 hosts). Each row adds to the last. Lag is p50, p99 in ms.

| Jittery | 60 hosts | Whole cuts a second | 300 hosts | Whole, of 100 |
|---|---|---|---|---|
| Windows and a tally | 161, 363 | 18 | 803, 1,651 (an earlier model) | 6 |
| Placed afterwards and numbered when due; all holds count against P4 | 110, 197 | 12 | | |
| A hold that ends before the host's tail counts for nothing | 79, 106 | 40 | 197, 599 | 21 |
| First checks within 100 µs a host; repeats paced by a queue of their own | 77, 101 | 40 | 120, 234 | 49 |
| The tail begins at p90, not p97 | 76, 97 | 40 | | |
| A cut waits for eight checks of an older one | | | **105, 131** | 100 |

A trial had measured the two halves apart, at 60 hosts: placing alone gave 85, 110 with a fixed period, and numbering alone **607, 1,885**. Without a tally, every host must place nearly every cut.

Over 30 simulated seconds, three seeds of 60 hosts gave a p99 of 100, 98 and 103 ms. All 3,600 cuts were whole and in order, no lag was understated, and the longest hold was 1.83 ms.
With 300 hosts, 8 s each, that later build gave 272, 359 and 339, though every cut was whole. It had a new caution in shipping, which took a LAN's p99 from 64 to 95 and has gone since. Without it they gave [202 and 154](../measurements/a-cuts-stages.md#300-simulated-hosts).

Messages for cuts fell from 12,400 a second to 5,000. About 8% of writes are held, against 0.1%. The p99 of all writes stayed at 9.5 ms.

## What failed

- **Letting every request near the cut last a round trip,** as the trial did. That is the best use of a hold, but it holds twice as many replies for the whole time. On hosts whose writes take 60 µs, P4's budget
  then lengthened the period, and several tests lacked cuts. The trial had dropped the budget, which is why five tests failed with it. Now a request is stretched only as far as is harmless. Beyond that, replies wait as they did for a window.
- **Harmless up to a host's p97.** The busiest host's p97 lies above the site's p99, which rose from 9.5 to 10.5 ms.
- **Dropping an older cut once a newer one is placed.** One host in 400 did so at each cut, which broke half the cuts of 300 hosts. To wait costs nothing, as the slowest host is later still.
- **Pacing repeats by how many hosts had repeated lately.** The last hosts of a cut then waited as long as the first, and a slow leader's p99 age was 100 to 300 ms over eight seeds. With the queue it is 89 to 126, and was 90 to 110 with the tally.
- **A hold's margin from the mean lateness of timers.** With a hundred times the holds, some passed 2 ms by 0.1. The margin now follows the recent peak too.
- **Numbers that members work out from the grid,** by reasoning only. It saves a few bytes, but the leader could not skip to a round number or keep the cuts around a patient one back.

## What the tally did, and what does that now

| It gave | Now |
|---|---|
| Every numbered cut was whole, so every shard's backlog kept the same ones | A round number that some shard missed is followed at once by another |
| A late host was excused, so that it held nobody up | Nobody is waited for. A site that feeds second copies waits for all, and no longer excuses any. |
| Other cuts failed around a patient one, while its laggard declined | The leader gives them no number |
| A change of claims voided open cuts | A member ignores numbers until its claim has been heard |
| Who blocks, and when to be patient | The same count, from verdicts that ride on probes |

A check is still repeated if it was too slow. No cut depends on a window any more.

## Each rule taken out

`Seeds/ClockFaults` has 40 seeds, with a jump or stall of about a round trip every 1.6 s. Its judge knows true time.

| Rule | Seeds that fail without it |
|---|---|
| `check-by-later-exchange` | 39 |
| `hull-of-both-sides` | 17 |
| `only-later-exchanges-check` | 29 |
| `no-reply-within-the-hull` | 38 |
| `mark-precedes-the-hull` | 2 |
| `take-in-what-came-before-the-hull`, `leave-out-what-came-later`, `hold-replies` | 40 each |
| `date-cuts-from-their-time` | 12 |

`late-vouches-expire`, `no-number-before-the-claim-is-heard` and `replace-a-broken-round-cut` each fail the test that names them.

## Tests that had to change

| Test | Why |
|---|---|
| Those that spoiled cuts by reading | They write as well, since such reads cost no cut any more. |
| `Cuts.APausedNode…` | It expected cuts to stop. That half now runs on a site that awaits every vouch. |
| `Cuts.ADestroyedGate…`, `SlowNetwork.CutsThatFail…` | They took a mark for the start of the holds, and a timer for its cause. They now send requests until it is so. |
| `CutRules.AReplyBeforeTheWindowHadPassed…` | It is now `Placing.AnEarlyReplyCostsTheCut…`. |
| `Reach.WithAFarHost…` | It needs a host that stops the whole image, and one that is 30 ms away no longer does. Its host is 200 ms away, from 3 s after the start, and it takes five stops for three. Without that wait, the first turn had no point. That was not traced. |
| `Marks.*` | A write that happened to compress needed the worker that the test had hung. It writes noise. |
| `LastingSnapshot.ARepeatedCreation…` | Its search stepped over the moment that it looks for. The steps are a quarter as long. |
| `Lossless.AnotherShardsBacklog…` | Its slow link kept the standby's answers back too, and it passed only if that lasted over 30 s. The backlog now drains at the host. It still fails without its fix. |
