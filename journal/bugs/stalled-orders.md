# An order that had stalled acted on what its plan never saw (K12, N62)

**Found by** reading, by the reviewer of the design. Both were then reproduced in the simulator.

**How it showed.** A `switchover --cancel` woke between a later switchover's check and its swap, and let the source write. A switchover, an `attach` and
a `detach` woke after the sites had changed roles, and acted.

**Cause.** Only the command checked, and its order named neither an epoch nor a state.

**Fix.** The order carries `Seen`, and `check_as_seen` at the node refuses a difference: a later epoch, another life of a volume to attach, or a stop that the cancellation did not see.
Each run of a switchover stores an id with its stop. A cancellation reads the ids *before* it moves the key in etcd, so every run whose stop it may end is one that it has defeated.
A promotion that wakes in a later epoch ends too. And an order to write again is no longer dropped while the stop is being stored.

**Rejected.** Ordering stops and cancellations by the key's revision: etcd can go back. An id in memory only: after a restart, a rightful cancellation would be refused.

**Cost.** A cancellation asks the source once more. A node of 0.2.0 obeys as before.

**Left.** `--cancel --yes` with no answer from the other site's etcd rests on the operator's word.

**Tests.** `StalledSwitchover.IsNotUndercut…` and `StopsNoWritesOfALaterEpoch`, `Detach.ThatStalls…` and `AnAttachThatStalls…`, `RollbackOverlap.AnAttachThatWasPlannedBeforeItIsRefused`.
