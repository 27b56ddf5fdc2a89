# A rejoin that 0.1.0 had begun set nothing aside

**Found by** the tester of the operator's tools, on dc96cb7, 2 of 2 times.

**How it showed.** The source was lost half way through the upgrade, and returned on 0.1.0. The new `rejoin --yes` said that each
node would set its lost writes aside. Once upgraded, the nodes overwrote them, and there was no `salvage` folder.

**Cause.** What is set aside follows from the shard's `fork`, which is stored as it becomes a standby. 0.1.0 stored only `diverged_epoch`.

**Fix.** A standby copy that has `diverged_epoch` and no `fork` stores one before it takes any caller.
Making `rejoin` refuse old nodes was not chosen: a node that is away at that moment obeys the order later all the same.

**Test.** `test_a_site_that_began_its_rejoin_before_the_upgrade_sets_its_writes_aside` found no file without the fix.

**What is left.** What 0.1.0 itself had already overwritten is gone, as that release said it would be.
