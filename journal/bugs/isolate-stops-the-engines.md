# `systemctl isolate` stops the engines for good (N87)

**Found by** the tester of clients, on dd823161.

**How it showed.** With the Dovecot example, `systemctl isolate multi-user.target` stopped the engine and its mounts. The database's target stayed
active, so the mapper started nothing.

**Cause.** `IgnoreOnIsolate=yes` on the target does not cover the units that it wants, and neither the manual's nor the example's have it.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_dovecot_outlasts_a_change_of_target`, expected to fail.
