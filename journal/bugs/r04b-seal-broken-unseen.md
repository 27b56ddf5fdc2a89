# R4b: a seal that only etcd saw broken

**How it showed.** A node unseals while it reaches etcd and no other node, and answers writes. The whole site loses power,
etcd is restored from a snapshot with the seal, and all but that node return. A cut then passed its writes.

**Cause.** Its peers learnt its position only from itself.

**Fix.** A peer that has no channel from a shard reads its position from etcd every 250 ms, and saves it at once. A stand-in already asks
the peers. A node that unseals with no receipt from a peer waits 1 s for that.

**Test.** `StaleSeal.LetsNoCutPassThoughItWasBrokenOutOfEveryPeersReach`.

**Not chosen.** Letting the leader save each serial: the next leader need not hear from it before it stands in.

**Cost.** Eight reads of etcd a second for each absent shard. The first node of a stopped site starts 1 s later. The file `notes` gained a field.

**What that left.** Both peers are down or lack etcd while the node serves, the link is down too, and etcd then goes back. A node
that only hung, and unseals out of their reach, also has a gap of 0.4 s. Only the node's disk and etcd's lost revisions then hold
any trace. To the others it is as if nothing had been written, so one of two promises must go:

| Change | Price |
|---|---|
| An unsealing node answers nothing until another has saved its note. | P4: its writes wait for the link or another host. In a site of two, one dead machine and a restart in an outage do that. |
| Nobody stands in on a seal after any gap in watching it. | P2: with one host away, each restart of the site or its etcd stalls the whole image. |

Neither was paid at first, since both fall on groups that never restore etcd. But P1 outranks P2, so the second now is, in a narrower form.

**Second fix.** Peers that merely answer are no evidence. The leader stands in only if it or a peer has run ever since the shard went.
`tidemark confirm` overrules that, and the newest image goes on meanwhile.

- Removing the one line from `judge_seal` would also stall a rolling restart beside a dead host. So a stand-in that trusts a seal tells the peers, which
  then count as having run all along.
- A seal that the leader makes itself, from a key older than its own start, is no newer than that key.

**Tests.** `StaleSeal.LetsNoCutPassThoughItWasBrokenWhileItsPeersWereDown`, `.IsTrustedOnTheOperatorsWordAfterTheWholeSiteWasDown` and
`.IsNotFearedWhileTheOtherNodesRestartOneAtATime`.

**Third fix (K20).** `confirm` vouched for two things at once, so an operator who had restored etcd could not start the mail without letting cuts pass a stale seal.
Seals are now trusted only with `--trust-etcd`. Without it the shards serve, the newest image goes on, and the whole one waits. The first of those tests now confirms the site too.

**Assumed.** A peer that runs also reads etcd while the node serves out of its reach.

**That assumption's bug was then shown (K20).** In `NoCutPassesASealThatWasBrokenWhileItsPeersLackedEtcd` both peers run without etcd, the node serves out of their reach and dies, and etcd goes back.
The peers see just what they would in a plain outage of etcd beside a dead host. So the only cure seemed to be to distrust every seal after each such outage, which stalls the whole image until
`confirm --trust-etcd`, in groups that never restore etcd. That was not built.

**Fourth fix.** The members can tell an outage from a restore, though the peers cannot. So [the check of etcd's continuity](../decisions/etcd-continuity.md) replaces the first two fixes, and that scenario passes.
