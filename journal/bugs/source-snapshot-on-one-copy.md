# A source's snapshot was on one copy, and status did not say so

**Found by** the tester of kept data, on c36b319c.

**How it showed.** With `source_copies = 1`, a node of the source was rebuilt. The shard whose second copy it had held did not regain its snapshot, and `status` had no problem.

**Cause.** Such a copy is not fed, so it makes no store. The warning compared only the copies that report.

**Fix.** The owner asks the other copy every 2 s anyway. After three failures it marks its snapshots, and `status` gives `past-on-one-copy`.

**Rejected.** Regaining there. With no volumes to rest on, it would store the newest snapshot whole, on a node whose operator chose to keep no second copy of the volumes.
It would also need a store. `next_role` has a copy with a store receive, and the store would claim the node's adopted devices. That is a local copy in all but name,
so the way to get one is `source_copies = 2`. This was reasoned from the code, and not built.

The same tester found two more on such copies.

| Fault | Cause | Fix |
|---|---|---|
| A local copy dropped a snapshot for space, with no warning or report. | Its status had nothing of its history. | It has, and the warnings count it. |
| `rollback --at CUT` refused an added shard, as "a silent copy may have another point". | It took the copy that was never made for a silent one. | It asks that node's status, and passes over a copy that is not fed and offers no history. |

**Tests.** `RegainedAtASource.NotByACopyThatIsNotFedAndTheStatusSaysSo`, `Regained.ASourcesStatusWarnsOfWhatALocalCopyLacks`,
`test_a_second_copy_that_was_never_made_bars_no_rollback_to_a_cut`.
