# `systemctl isolate` stops the engines for good (N87)

**Found by** the tester of clients, on dd823161.

**How it showed.** With the Dovecot example, `systemctl isolate multi-user.target` stopped the engine and its mounts. The database's target stayed
active, so the mapper started nothing.

**Cause.** `IgnoreOnIsolate=yes` on the target does not cover the units that it wants, and neither the manual's nor the example's have it.

**Fix.** The example's units and the manual's lines have `IgnoreOnIsolate=yes`. Units that were written for 0.2.0 need the line too.

**Rejected.** Starting an active target again from the mapper: it could not tell an engine that the operator has stopped from one that `isolate` has.

**Test.** A step of `test_dovecot_follows_its_database_through_a_restore_a_switchover_and_a_promotion`.
