# A local copy gets an added volume only as fast as the link

**Who found it.** A second reader saw that a test of `restore` had lost a check. Put back, it failed. The tester of that change then showed it on real processes.

**How it showed.** A reload adopted 16 MiB under a cap of 100 kB/s. Ten seconds later the owner lost its disk and the adopted file. `restore` said that the local copy
"has every write that was answered", and after `attach` most of the volume read as zeroes.

**Cause.** The first copy goes through the journal, and waits for the link's backlog. The local copy follows that journal.

**Fix.** In part: the plan now names a volume that the local copy does not have whole. The content is still on one disk until then, which is [open](open.md).

**Tests.** `RestoreFromCopies.TheLocalCopyGivesAVolumeWhoseFirstCopyHasNotCrossed` checks the plan. The check of the content is `test_a_local_copy_need_not_wait_for_the_link`, expected to fail.
