# N271: a move deleted the only good copy of a snapshot's block

**Found by** the tester who followed up the others' leads, on real processes.

**How it showed.** A block decayed on one standby copy and was then overwritten, so that copy saved a mark. The snapshot read whole, from the other. After a `drain` of the other it read as an error for good, and `status --check` still passed.

**Cause.** The joiner regained the mark from the stayer, and the leaver was deleted because the ids matched. Nothing looked for lost blocks in the history, or mended them.

**Fix.** `undo::Scrub` finds marks, decayed content and broken indexes. `status` reports them, and `PastMender` lays the other copy's blocks over them.
A move ends, and an old copy goes, only once its takers have read their own past and fetched what they lack: [one rule](../decisions/one-rule-for-the-past.md), which also has the costs.

**Tests.** `HandingOn.AMoveKeeps*`, `HandingOn.AReturnedCopyGivesTheBlocksThatOnlyItHas` and `LostBlocks.*`.
