# The plan of `restore` called an old cut "about 10 ms" old

**Found** by the tester `operator`, after an upgrade of the standby during an outage. The cut was 33 s old.

**Cause.** A copy that cannot date its cut, as after a reboot, gives the latest time that it can have. The plan printed that as the age.

**Fix.** The plan says that the age is not known unless the copy has dated the cut since it started.

**Test.** `test_restore_does_not_call_a_cut_recent_whose_age_it_cannot_know`, which failed without it.
