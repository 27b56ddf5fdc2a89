# A copy that was opened again just after a move lost its snapshots

**Found by** the promise check, the tester of the operator's tools and the tester of field reports, each alone, on 5491986c.

**How it showed.** A restart, a second move or a switchover within 2 s of a move or handover logged "the volumes have changed without it".
That copy's snapshots and points were gone. Two moves in a row took them from both copies, with no fault.

**Cause.** A graft puts the store's checkpoint at the seal. The first layer after it named the new graft, but its seal covered position zero until the
first checkpoint. Recovery took the gap for changes that the recorder had missed. A restore ends with the same graft.

**Fix.** A layer always covers the position of its graft, as the store has no record from before that.
Sealing the first layer at that position was rejected: it would not save a layer that 0.2.0 wrote just before it was stopped for the upgrade.

**Cost.** None. No format changes.

**Test.** `Model.ASnapshotOutlastsAStartBetweenAGraftAndItsFirstCheckpoint`.
