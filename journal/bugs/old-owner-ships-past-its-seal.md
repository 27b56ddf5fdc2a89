# N212: a cut-off owner ships past its seal, and copies are levelled by position alone

**How it showed.** On cfa9821b, seed 9200016 `--with moves` said "cut 158 of s0 is wrong on west-1". It was one of 1,200 fresh seeds.

| At, s | What the trace shows |
|---|---|
| 1.84 | east-0 is cut off from its site and its etcd, but reaches the standby. Its clients go on sending. |
| 2.94 | east-1 seals the shard at 345,888, and stands in at west-0. |
| 3.29 | east-0 turns to west-1, and ships its spool up to 1,011,600. Each copy refuses the other. |
| 6.97 | The shard is handed to east-1, which ships to west-0 from the seal, under a new incarnation. |
| 8.50 | west-0 has passed 1,011,600, and has sent west-1 only its own changes. |

None of the records past the seal was answered, and none was in a cut: a cut ends at what is answerable.

## Two causes

**The owner shipped what it could not answer.** The gate calls such records undecided, so that they do not ship. But once the journal was five eighths full, the outbox withdrew
its undecided cuts and took out all that was durable. The feed ships whatever has been taken out. Seed 668109 had shown this before, and `restore` was then taught to live with it.

That needed only one fault, and a burst of five eighths of a journal. The wrong image was the rarest of its results.

| Who had the old owner's records | Result | Scenario in `CutOffOwner` |
|---|---|---|
| The copy that the stand-in calls | No stand-in and no handover. The whole image stalls. | `DoesNotBarItsHandoverByWhatItShips` |
| Both, and the stand-in reaches neither | The heir serves, and later stops: "its disk is old or empty". | `DoesNotStopAnHeirThatReachesTheStandbyLater` |
| The other copy | A wrong image there | `ShipsNothingPastItsSealToTheOtherCopy` |
| The other copy, away during a `restore` | The same, with no local copies | `LeavesNothingAtACopyThatARestoreDoesNotAsk` |

**The relay compared lsns.** It sent a partner the changes since that partner's lsn, whatever incarnation had written there. A source that goes back as a whole while one copy is away
forks the copies too, with no seal at all (`ForkedCopy`). A fork that was further on was never brought in step on an idle shard, and could itself overwrite the live copy.

By reading, 0.1.0, 0.2.0 and 0.2.1 have both causes.

## The fix

- The outbox takes out nothing past the answerable records. Writes that nobody can answer wait for room instead.
- `RecentChanges` notes how far its copy has come in each incarnation. A partner whose position, or newest content, is not among those is compared, and claims no position meanwhile.
- Between two histories, the one that is fed and committed wins. A copy that nobody feeds leaves a partner alone that holds the committed cut.
- An heir whose owner's runs were of no use took every position up to the seal for its own, and still used its list of changes. It now knows the last run as far as it has seen it, and its list begins there.

## Every place where one copy goes on from another

| Place | What it checks |
|---|---|
| Relay to a partner, a joiner or a rejoining site, and the lending of a cut | Was the lsn. Now as above. |
| An heir's list | Was unchecked at times. Now as above. |
| Sender, local copy, second copy, start check, mending | `has_in_history`, of both positions |
| Stand-in | The key's runs, and each record's voucher |
| Rejoin and salvage | `has_in_history` of the promoted cut |
| Restore | The seal's incarnation. A copy from before the graft is compared. |
| Commit, promotion, snapshots | The cut's name. A partner counts only once it is attached. |
| Choice of copy (rank, lookout, hedge) | The lsn, but the first ack is then checked as above. |

## Not chosen

- **A copy refuses an owner while a stand-in feeds its partner.** The copies need not reach each other, and the owner may have unsealed.
- **The stand-in asks both copies.** It cannot wait for one that is down.
- **An heir overwrites what lies past its seal.** After a site has gone back, those may be answered writes. It still stops.
- **The relay checks against the hello's `run_ends`.** A copy that nobody calls has none.

## A wrong guess

An old owner that starts on an etcd which has forgotten the handover takes its whole journal for answerable, so it seemed a second route. It ships nothing: it has no sender until etcd has this run's first record, and that needs the vote.

## Tests

The scenarios above, which all failed before, `RecentChanges.*`, `AnHeirsList.*`, `Lossless.FollowsABurstThatWasNeverAnswered` and `tests/hosts/test_cut_off_owner.py`.

Random runs have the strike `cut-an-owner-off`, and lose hosts in that way. With the outbox's fault put back, 80 seeds still passed: the wait for a new owner had ended at once, since a
client stays connected to an owner that is only cut off. It now asks who serves. Of eight seeds that begin with that loss, three then fail with the fault, and none without.
