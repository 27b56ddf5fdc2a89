# `promote` gave a shard to the standby copy whose volume device hung

**Found by** the tester `clients` (clients-6), with `fsfreeze` on an adopted volume's file system, 2 of 2. Status named no problem.
After the promotion every write hung once the journal was full, though the other copy was sound.

**Cause.** A copy noticed a stuck applier only once its journal lacked room, and `promote` always took the home.

**Fix.** A copy reports "its disk hangs" when a scheduled step has not ended for 3 s, or no checkpoint for 10 s. Of copies with the same
image, one that does not hang is the owner. A disk that is only slow does not move a shard from its home.

**Not chosen.** Calling that copy sick: commits would no longer wait for a journal that is sound. Probing the applier: the marks tell as much.

**Tests.** `InboxTest.VolumesThatHangAreReportedThoughTheJournalHasRoomButAStallIsNot` and `SiteStatus.AShardGoesToItsHomeUnlessOnlyThatDiskHangs`.
No test covers the checkpoint's limit.

**What is left.** A device that hangs while nothing is to be written to it, or for less than those times before the promotion, goes unseen.
In the tester's script `promote` took 30 s to return, which is its patience with a node; presumably the hung one did not answer.
A frozen file system still answers reads and syncs, so only a write to each volume could tell, outside the journal and in every promotion. That was not built.
`test_no_shard_is_promoted_on_an_idle_device_that_hangs` is expected to fail.
