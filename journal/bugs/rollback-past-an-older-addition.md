# A rollback is refused past a volume that 0.2.0 added (N138, open)

**Found by** a tester of the operator's tools. Under 0.2.0 a snapshot is taken, and then a volume is added to its database. After an upgrade and a switchover, `rollback` says that the snapshot lacks that volume. Nothing is changed or lost.

**Cause, by reading.** `was_added_since` in `restore/rollback_plan.cc` has two sources. 0.2.0 wrote no arrivals into the config, and the layout's position does not outlast a change of roles.
Without either, a volume that was added cannot be told from one that was of another database then, which a rollback must not erase.

**Not fixed,** and no fix was tried. The refusal names a way on: give the volume a database of its own.

**Test.** `test_a_volume_that_an_earlier_release_added_bars_no_rollback`, in `tests/known_bugs/test_open_rollbacks.py`.
