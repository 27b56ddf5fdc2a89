# A reload of the history's settings discards a drill's writes

**Found by** the tester of clients, on dd823161.

**How it showed.** A reload that raised `history.view_size` or `window` exited 0 without `--yes`. The drill then gave I/O errors, and `drill status`
gave no reason. Open connections to snapshots failed too.

**Cause.** By reading: `Shard::follow_config` reopens a receiving copy when those settings change, which destroys its `history::HistoryService`.

**Fix.** The history reads its settings from the running config, so nothing is reopened for them. A view takes a higher limit at once, and keeps its own if the
new one is lower. A change of a shard's volumes or copies must still reopen the store. `Shard::drill_ended_by` tells the rehearsal so, the plan names the drill, and it needs
`--yes` if that was written to. Why a drill ended now outlasts the reopening.

**Rejected.** A drill that outlasts a reopening. Its hold is not durable, so its layers would have to be synced and recovered like a snapshot's.

**Left.** A drill that is first written to between the plan and the hand-out ends without `--yes`, though the plan has named it.

**Tests.** `LastingDrill.*`, and `test_a_reload_discards_a_drills_writes_only_if_it_must_and_with_yes`.
