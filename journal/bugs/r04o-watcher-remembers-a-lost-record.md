# R4o: a status that was watching said "copying" after the standby had lost everything

**Cause.** A survey keeps the highest record that it ever saw, and a site that has lost its etcd and its disks numbers its cuts again.

**Fix.** `3a1089c` had already mended it, and the list was out of date: an observer that is ahead of every node starts afresh.

**Test.** `Observer.AgreesWithANewOneAfterTheStandbyHasLostEverything`; we did not run it without the fix. Once on real processes, a
`status --watch` that had seen cut 166 said `streaming` and promotable at the new cut 16.

**Cost.** None.
