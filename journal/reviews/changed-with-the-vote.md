# Tests that changed with the lane, the new cut and the vote

A second reader went through each existing test, oracle and simulated operator that changed from 32d0a8a7 to 7324baed. All of this is by reading. Nothing was run.

## The looser ones

| Test | What it no longer checks |
|---|---|
| `SeldomAwake.*` | The old limits (a pause of 1 s, a lag of 2 s) with late jobs on. They now hold with none, and are 1.9 and 2.9 s otherwise. [Five other seeds](../bugs/seldom-awake-by-luck.md) pause for 3.6 s, one with no late job, and that is not traced. |
| `Reach.WithAFarHostEachTurn...` | That a stop just after the start has a point. It waits 3 s to avoid that, and the fault is not mended. |
| `Lossless.AnotherShardsBacklogDoesNotProlong...` | The limit of 35 s with a backlog on a slow link. The backlog is now made by slow jobs at its host. |
| `SnapshotInAFlood.CostsOtherDatabasesNoPoint` | Its room of 4.5 MiB plus whatever was staged. It is now 7.5 MiB. It still demands that history was lost. |
| `ForgottenHandover.LosesNoWriteThoughTheHeirIsEmptied` and `HandoverFaults.AnOwnerStartsOnTheWordOf...`, deleted | An emptied heir after etcd went back, and an owner's start beside an emptied local copy. Their successors empty only the third voter or the owner. The model does empty the heir. |
| `HandoverFaults.AnHeirThatEtcdHasForgotten...`, deleted | That `confirm` warns "etcd has forgotten no handover to". It still prints that, and no test looks. |
| The cut's unit tests (`Site`) | Most ran with `passes_laggards` off, as a promoted site does. Now three tests and a third of the seeds of `Faults` and `FaultsOnSlowMachines` do. |
| `Oracle::windows_of_local_copy` | After the rollback of an unread part, a local copy may hold *any* content of the epoch before, not only the promoted one. It does not count as current. |
| The operator's `reload_until_done` and `move_all_home` | That the refusal "which serves it" is right: the operator now moves shards home and tries again. It no longer moves home a shard that the edit removes. |
| `Worker.RunsInOrderOffTheLoop...` | That every urgent job runs off the loop's thread. Where its `done` runs has rightly changed, and `CallbacksNeverOverlap...` keeps the order. |

The rest are as strict, are stricter (a lost host's return in 7 s, not 30), or rightly follow a changed promise or format.

## Found by reading

I found no way to lose an answered write, or to have two nodes answer, while etcd keeps its data and what the operator vouches for is true. Each of the first four needs an etcd that goes back or is emptied.

1. **A handover by `confirm` rests on one vote, and the other two can undo it.** `Succession::on_key` (`takeover/succession.cc`) takes `Basis::kOperator`, for which `Poll::propose` (`notes/poll.cc`) needs one acceptance.
   In a site of three with the link down, the third is dead and the owner frozen. The operator confirms, truthfully, and the heir answers writes. The heir dies, and etcd is put back to before the seal.
   The owner wakes and the third returns. Both have sound disks and votes for the old owner, so `Claim::propose` has a quorum, and that owner answers without the heir's writes.
   `Title` used to need the heir, the standby or a second `confirm` here. The assumptions in `docs/guarantees.md` do not exclude it, and `votes.pml` has no decision by one voter.
   The gap closes once either voter has met the heir. To mend it, count such a handover among the assumptions and have `confirm` say so, or drop that basis.
2. **A blank disk needs no vote.** `Primary::may_have_an_heir` (`source/primary_handover.cc`) is false for one that passes as new, since "nobody, the standby included, has heard of a write".
   But a shard can now be written and handed over before the standby has heard of it. If the old owner and etcd are then emptied and its peers are out of reach, it can serve empty volumes once the site is confirmed.
   `Title` was asked for a blank disk too. The model has no such exception.
3. **A lost `owners` file does not make a voter blank,** though `notes/ballot_box.h` says so. Beside shards or notes, `inherited_votes` (`node/node.cc`) takes it for an upgrade, and the node votes for the owner in its record.
   That is the model's old disk, which fails together with a restore of etcd.
4. **`--trust-etcd` overrules a vote in plain sight.** `Claim::on_tick` (`takeover/claim.cc`) lets the owner answer without a look at `poll_.latest()`, even if the one voter that it hears has accepted a later owner.
   A write is lost only if the operator's word is false, but the node could have told.
5. **No test has mirrors and writes in a site that is slow all over (N136).** The old one had mirrors and reads, which no cut holds any more. `BadPaths.ASiteThatIsSlowAllOverKeepsALeader` writes, with mirrors off.
6. **The simulator's default `move_after` is still 15 s** (`config/config.h`), and the product's is 5 s (`config/load.cc`). So a test that names none seals a silent owner after 11 s at the latest, not after 1 s.
