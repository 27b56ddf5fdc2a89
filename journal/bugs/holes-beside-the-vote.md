# Seven holes beside the vote

The first five were found [by reading](../reviews/changed-with-the-vote.md), and the last two on real processes. The scenarios of N187, N194 and the second half of N195 fail with their fix taken out.

| Id | How it showed | Fix | Test |
|---|---|---|---|
| N187 | A site went back as a whole, was confirmed, and lost a host. The heir took every position before its seal for its own, and overwrote the standby's later writes. | The owner tells its local copy where its last 64 runs ended (`store/run_ends.h`), and the graft keeps them. | `HandoverInAnOutage.AnHeirOfASiteThatWentBack…` |
| N194 | A shard that a reload added can begin without the standby. Its emptied owner, beside an emptied etcd, took the standby's ignorance for proof that it was new. | Past the group's first config, such a disk needs both peers' answers, or a vote. | `ForgottenHandover.AnEmptiedOwnerOfAShardThat…` |
| N195 | A lost `owners` file passed for an upgrade, so the node voted for the owner in its record. | Only shards that an earlier release last stored show an upgrade. | `ForgottenHandover.NorDoesOneThatHasLostOnlyItsVotes` |
| N195 | `confirm --trust-etcd` overruled a vote for a later owner that the node could see. | Such a claim waits for a second voter. | `ForgottenHandover.AnOwnerThatVotedForItsHeir…` |
| N193 | A handover by `confirm` rests on one vote. | None: see below. | `KnownBug.AHandoverOnOneVoteOutlasts…` |
| N198 | While a shard's third voter was away, `status` said that the shard would outlast its host. | It names the third voter as an obstacle. | `Voters.StatusSaysThatALossIsNotCovered…` |
| N199 | A third voter with a full disk barred the handover, as each vote needed a new file. | Two files with room to spare, overwritten in turn. | `Voters.AThirdWithAFullDiskBarsNoHandover` |

## Where the owner's runs could have gone

| Place | Why not |
|---|---|
| The layout, which a copy stores before it takes the stream | It would change at each restart, and no trail of tails crosses a change of it. |
| The shard's key | The heir grafts before it reads the key. |
| Nowhere: bar handovers while the site runs on the operator's word | Mail would stay down in the very outage that handovers are for. |

A local copy could miss a new run, and the heir then went unchecked. That was [fixed later](heir-misses-its-owners-last-run.md).

## Why N193 stays

The heir is then the only node that need know of the handover. If it dies and etcd is put back, the owner and the third see just what they would after a power cut with one dead host, and that must not keep mail down.
Any other node of the site, or the standby, that has heard of the heir still stops the old owner.

| Option | Why not |
|---|---|
| No handover on one vote | A rack that takes an owner and its third would keep that mail down until a restore. |
| An owner needs its local copy after each break of etcd | That is the power cut above. |
| The heir first tells a second node, of either site | Running nodes hear of it as it is. The owner would have to wait for one of those, and cannot know which: after each power cut it would need them all. |

So `confirm` says what must not be done, and the manual lists it among the assumptions.
