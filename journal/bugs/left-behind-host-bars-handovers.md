# One host that was left behind barred every handover

**How it showed (N158).** Two neighbours crashed, and one returned. When a third host died later, its databases stayed down, and `move` refused too.

**Cause.** A handover waited until the standby's whole image had the seal, and that image stood still.

**Fix.** [The heir needs nothing of the standby](../decisions/heir-ships.md). Its list of changes reaches back to the whole image, so a salvage after a promotion of that needs no comparison.

**Tests.** `HandoverBesideAHostThatIsLeftBehind.TakesNoLonger`, `test_it_takes_no_longer_while_another_host_is_left_behind`.
