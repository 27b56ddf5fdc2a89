# Three nodes vote on who owns a shard

## The problem

etcd decided each handover, and the standby was the memory that outlasted an etcd which went back. So no heir could serve without the link (K63), and an owner
that restarted needed its local copy or the standby (K37, N142). A handover that only the heir knew could also surface after the old owner had gone on. Six repairs
dealt with that, and each had come from a lost write: `Title`, `Accession`, `Objection`, `Serving::outbid`, `is_reinstated` and `testify_to_handover`.

## Options

All were judged by reading or by the model. Only the last was built.

| Option | Outcome |
|---|---|
| [etcd's continuity](etcd-continuity.md) alone, with the local copy as the only other witness | No third node, and no change of voters. But after a power cut, one dead host would keep its partner's shards down until `confirm`. |
| Each voter swaps in a *claim*, the first record of a run, if the claimant's history has the last one | The first design, with a model of its own. A lost claim must be withdrawn by its author, so a dead author blocks its voter. An heir cannot check history, as its journal is grafted. Going alone broke the model. |
| The shard's mirrors as its voters | They are alive at each takeover. But they change all the time, and the owner's disk would have to be right about who they were. |
| Every node of the site | Sixty shards would each call sixty nodes at a start. |
| **Paxos on one register that holds the owner, beside etcd's continuity** | Chosen. It needs no positions and no withdrawal, and any two voters can finish what a dead node began. |

## The design

[The format's page](../../docs/formats/votes.md) has the rules. Three choices made it small.

- **The vote comes before the move is told.** So an epoch's `moves` are facts, and nothing that acts on them can be wrong. That alone ended four of the repairs.
- **A handover needs the voters *and* an etcd with no break. An owner needs either.** The two always meet. So an ordinary restart needs no other node, and going alone needs no vote.
- **etcd is read between the two phases.** An owner swaps its key before it claims, so a claim either shows in that read or meets the promises. The same read lets a blank voter count.

## The model

`tests/models/votes.pml`. etcd may go back to any earlier value, any number of times. Owners swap to `MIRRORED` or `ALONE`. The larger searches used hash compaction, and each took under 4 GB.

| Faults | Bound | Outcome |
|---|---|---|
| Restores, and one emptied voter | 3 ballots; or 2 ballots and 2 swaps | No error in 22 and 8.6 million states |
| Restores, and the third voter changes back and forth | 3 ballots | No error in 21 million |
| All of those | 2 ballots | No error in 5.2 million |
| Restores | There and back | No error in 2.0 million |
| One old disk, and no restore | 3 ballots, there and back | No error in 5.2 million |
| Restores that the operator vouches for, if each swap needs a vote | 3 ballots | No error in 4.0 million |
| Restores **and** an old disk | | Fails. Two voters that are both ignorant look like two after a power cut. The manual assumes it away. The old repairs believed an old disk too. |
| A restore that the operator vouches for, after the owner went alone | | Fails. Only the peers' notes can then void the seal, as before. |

CI runs the smallest bounds, and eleven variants that each break a rule. Six more need larger bounds or both faults: `LATE_BLANKS`, `ENROL_AT_ONCE`, `VOUCHES_FOR_AN_HEIR`,
`UNNAMED_VOTERS`, `FORMER_VOTERS` and `ALL_OF_ANY_VOTERS`. Each failed, the slowest after 61 million states.

## Wrong guesses

The model found the first two in code that was already written. Two ballots had shown neither.

- **If all three answer, any two may accept.** A voter can be emptied after the others have promised, and so hide a vote that came in between. It now decides only if fewer than two have a vote at all.
- **An owner that vouches for blank voters should still complete a handover that it finds half accepted.** That vote may have been overruled among the voters that it does not hear. It now waits for a real quorum.
- **A blank voter can take the decided vote whenever it turns up.** It may have lost a later one. It needs a round that began after it was heard.
- **A reload's new voter can be asked at once.** A handover from the standing key would ask the old one, and the two pairs need not meet.
- **The first model proved something at one swap.** It passed with no vote at all, as the heir had no swap left to serve with. It now fails as soon as an owner answers after its heir was decided.

## Prices

- A handover needs two voters. With the owner and the third both dead it waits for either, or for `confirm`, where it used to need the standby. The shard is stood in for meanwhile.
  In a site of two racks that befalls a shard that is away from home when its rack is lost.
- After a break of etcd, an owner whose two other voters are both dead needs `confirm --trust-etcd`. The standby's word used to do, but it no longer hears of each handover.
- If a power cut falls in the milliseconds between a claim and its note in the key, and that host never returns, `--trust-etcd` ends in a restore instead of a handover.
- Each claim costs two synced writes on each voter and one more swap in etcd, and each shard keeps three idle channels. No write waits for any of it once the shard serves.
