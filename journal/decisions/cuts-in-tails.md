# Cuts in the tails

## The problem

A backlog is committed cycle by cycle only if every shard can stop at the same cuts. Only a shard's owner knew where those fell, in its `CutList` and its spool. When its host was lost,
the stand-in named cuts only at the seal, and the heir began with one cycle by reference. The first cut that this shard offered was then a present one. The standby's floor rose to it, which voided
every other shard's earlier cuts.

| Seen by the testers | |
|---|---|
| On 72 machines | Each lost host doubled the lag. After the third, nothing was committed again. |
| On one machine | No commit until the whole backlog had crossed. A standby with no room to stage all of it stood still for good, though the same burst drained with no fault. |

What must hold: a lost host adds at most 10 s to the longest time with no commit, 15 s to the lag's peak, and one journal to each standby copy's disk.

Two things are missing, and they are separate. Whoever ships for the lost host must know **where** the cuts fall. It must also have the **content** at each. The tails have that content, since they are the journal's records.
The heir's volumes have only the last.

## Options

### How the cuts outlast their owner

| Option | For | Against |
|---|---|---|
| **With the pings, beside the tail (chosen)** | No version changes. A new tail gets the whole list in one message. A stand-in has all of it before it sends a record. | The last second of cuts may be lost, which joins two cycles. |
| As notes in the journal | They would travel, be copied and be saved with the records, even by a neighbour of 0.3.0. | A cut is decided up to 5.5 s after its position, so a stand-in would have to read ahead. An idle shard would write. 0.3.0 parses every note that is not empty as a `Progress`, when that disk becomes a standby. |
| In the lane's frames | No later than the records | A new version of the lane, on the path of every write |
| At the standby, sent ahead of the data | No neighbour is involved. | Nothing arrives while the link is down, which is when backlogs grow. |
| In etcd | | Sixty shards would each write every 0.8 s. |

Only anchors are kept, as in the spool: the other shards of a backlog offer no other cuts.

### How the heir gets the content

| Option | For | Against |
|---|---|---|
| **The old tails stand in front of the heir's spool (chosen)** | The heir ships as any owner: compressed, paced, and with no new message to the standby. The chain already treats the spool as something that may vanish, so to lose the tails costs only their cuts. | The neighbours keep the tails for longer. |
| The stand-in goes on after the handover, and the heir waits for it | `TailShipper` exists. | Two senders share one stream, under two secrets. The standby could not be told of the heir, or of its volumes, for as long as the backlog lasts. |
| The heir copies the tail into its spool before it serves | No later need of the neighbours | The handover would take as long as the backlog is large. |
| The local copy keeps a spool all along | It outlasts both neighbours. | Each write of a backlog goes to that disk a third time. |
| The handover waits until the stand-in has shipped all | Nothing to build | Databases are down for as long as the lag. |

## Why such a cut is the owner's own

P1 needs each shard's content at a committed cut to be its journal up to the position that its own gate gave that cut.

1. **Nobody else places it.** The owner tells only cuts that its gate has completed, with the name and position that its own sender would use. A neighbour stores them, and a stand-in only repeats them.
2. **Every seal includes it.** A cut's position is at most `answerable()`, and a seal is at least that.
3. **The position is of this history.** It travels with its incarnation, and an incarnation never forks. A cut counts only if the key's own list of runs has that incarnation at that position. A stand-in names only those of the sealed run.
   So a position that a power cut or a restore gave to other records cannot pass. The standby checks the same against the mandate.
4. **The content is exact.** A batch names the cut only when the copy's position equals it, and no content there is newer (`newest`). The standby works the position out itself, from the vouchers.
5. **It needs no look at the key.** `SealWatch` checks the seal around each cut that a stand-in places, since the owner might be back and answering. The owner's cuts are facts about the past, which no later write changes.
6. **It is not damaged on the way.** The owner makes a checksum of each, and whoever names it checks that. A neighbour that lies could forge one. So could a stand-in before, which any node can become.
7. **A stand-in's cuts are facts too.** It tells the tails only those that `SealWatch` has passed, which it would have sent to the standby. An owner takes none under a void key.
8. **Numbers do not matter for safety.** A commit goes by a cut's identity. One that is out of order is left out.

| Rule | Without it |
|---|---|
| `check-a-tails-cuts` | `DamagedBacklogCuts.AreNotNamed` moves each cut on its way. The oracle then finds a committed cut that holds a write without one that it depends on. |
| `ship-a-tail-with-its-cuts` | Three scenarios of `BacklogCuts` go 16, 11 and 6.7 s with no commit, where 6 s are allowed. |
| Only cuts of the sealed run | Nothing noticed, since the standby refuses such a cut too. So it is not marked as a rule. |

The cuts carry no date, since the owner's clock is gone. The lag of a site goes by its other shards. If it has none, the lag is unknown until the backlog has crossed.

## Formats

All are new fields. No version changes.

| Where | Field |
|---|---|
| A ping | `cuts`: the anchors that this tail has not been told. `lowest_cut`: earlier ones may go. |
| A saved tail, and the answer to a fence | `cuts`: at most 4,096, thinned by trailing zero bits as on every shard |
| From a stand-in | `more_cuts`, once the neighbour has said `takes_cuts` |
| A fetch | `fetch_bytes` |
| Each cut | Its name, an incarnation, an lsn, and an XXH3 of those |

## Peers of 0.3.0

| Of 0.3.0 | What happens |
|---|---|
| The owner | It tells no cuts. Its backlog is one cycle, as before. |
| A neighbour | It ignores them. It is told no stand-in's cuts, and gives 256 KiB a fetch. One newer neighbour is enough for the cuts. It drops a tail once the heir has unsealed, and the heir goes on from the other, or else by reference. |
| The leader or the heir | It ignores the cuts, as before. |
| The standby | Nothing changes for it. It always took a stand-in's cut at any position in the mandate's run. |
| A node that goes back to it | It reads a saved tail, and leaves the cuts alone. |

## What is built

| Part | Where |
|---|---|
| The owner tells its anchors, and the neighbours keep and save them. | `mirror/tail_cuts.h` |
| A stand-in ships cycle by cycle, and leaves its own anchors with the tails. It fences them even if the standby has all records, and waits up to 0.5 s for them. | `TailShipper` |
| An heir takes the cuts before it unseals, and ships the tails and the trail in front of its spool. | `TailLegacy`, `backlog/legacy.h`, `Outbox::inherit` |
| An owner that returns to its seal takes the cuts too. Else the time that it was away is one cycle. | The same |
| In a backlog, whoever goes on from a seal has the leader make the next cut an anchor. | `ship/first_anchor.h` |
| A neighbour keeps a fenced tail while somebody reads it, and there is room. | `TailKeeper::sweep` |

### What each part gains

| Rule | Measured by | Without | With |
|---|---|---|---|
| `an-heir-ships-the-old-tails` | The longest time with no commit. Four real hosts, a burst at twice the cap, one lost at a lag of 15 s. With no fault it is 1 to 4 s. | Until the backlog has crossed | 10 to 11 s |
| `tails-keep-a-stand-ins-cuts`, on top of that | The same | 10 to 11 s | 5 to 7 s, and the lag peaks no higher than with no fault |
| The same | `Legacy.HasTheStandInsCutsToo`, in simulated time | 11.6 s | 5.8 s |
| `an-owner-takes-its-cuts-back` | `BacklogCuts.OfAStandInOutlastTheOwnersReturn` | 11.1 s | Under 6 s |
| `an-heir-reads-the-trail` | `Legacy.ReachesBackPastTheOwnersRestart` | 15.6 s | 3.6 s |
| `an-heir-fetches-long-parts` | A simulated backlog of about 45 MB, with a round trip of 9 ms inside the site | 1.6 s, in 174 fetches | 0.66 s, in 64 |
| `begin-with-an-anchor` | `Legacy.HasTheStandInsCutsToo` and `ReachesBackPastTheOwnersRestart`, once a change to the store had moved their timing | 9.6 and 6.2 s | About 6.2 and 3.6 s |

The last rule came from a run on real hosts that stood still with the standby's disk full, in 2 runs of 7. The machine was crowded, so cuts were stretched, and anchors 2.8 s apart.
One was lost between the stand-in's end and the heir's start, and the standby had no room for two cycles.

One random run in 25 first loses a host in a backlog of 20 to 30 s (`--with backlog-loss`), and allows 12 s with no commit. The longest of 24 such runs took 6.6 s. Without the heir's rule, one of the first six fails.

### What it costs

- A handover, or a start under a seal, waits for one exchange with the neighbours. That is 0.2 s if one of them is away.
- The neighbours keep a lost host's tails until its backlog has crossed.
- An heir checks the records' checksums, but not their vouchers: it does not keep the old owner's secret. A neighbour that lies could make the standby differ from the heir.
- Only writes of the same mebibyte fold, where the spool folds up to eight.

### What failed

| Idea | Why not |
|---|---|
| Close the heir's cycle by reference at the seal, so that its own cuts outlast the loss of the tails | Its first channel rewinds the chain, which merges all closed cycles. The scenario gave 16 s with no commit either way, and old content was saved for nothing. |
| Keep several fetches of 256 KiB in flight | A part ends where its piece does, so the next position is not known. A neighbour caches one piece, and would read it once for each. |

The first patch for the heir sat in `experiments/` for want of a review. With it, one random run had a write wait over 1 s for checkpoints, in a burst of three journals. That seed now means another run, and passes.
The same burst took 106 to 320 ms at an heir with the old tails, 58 to 342 ms at one without, and 110 to 394 ms with no handover, in six runs each. So the tails are unlikely to be the cause, which is not known.

## The steps that are left

1. **An heir that restarts** loses the old tails, and so does the next heir. Its key could name them, as a trail does.
2. **A planned stop or move** names no tails once the standby has all records. An idle host's cuts from an outage are then lost.
3. **Tails that rest on the local copy** do not reach back to the standby, so that part has no cuts.
4. **A standby that holds half of a cycle by reference** takes no spans, so an heir goes on by reference. A stand-in that has sent it a record has cured that.
5. **A stand-in** ships what came before the owner's last restart as one cycle, since its mandate is for the last run. It also ships uncompressed, and fetches 256 KiB a round trip. With local copies it lasts only seconds.
6. **A busy owner pings once a second,** so that second and the takeover join its last cycle. It could ping at each anchor. Anchors are also counted, not timed: where cuts are stretched to 250 ms, they are 8 s apart.
7. **A change of the volumes** in the backlog ends the trail, by reading (N353). The tester of backlogs grew them and then lost the host: nothing committed for 35 and 33 s, and commits went on with either left out.
8. **Both neighbours restart** in the backlog, and the host is then lost. That tester saw no commit for 13 and 26 s, against 2.3. It is not traced, and may be step 3.
9. None of this has been measured at full size.
