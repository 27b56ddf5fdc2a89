# An old folder's replay did not set one block aside (N130)

**Found by** `test_an_old_folder_that_nobody_can_judge_sets_aside_what_its_journal_overwrites`, in 1 of 18 runs. With six at a time on four cores it failed in 5 of 12.

**How it showed.** The replay overwrote two blocks of an adopted file, one whole and one in part. `archive.newer` had the later content of only the second.

**Cause.** A wary replay ended at `imaged()`, which counts records once they are scheduled. So the first turn of the loop after the applier had written its pieces ended
the wariness, while the applier was yet to write the whole blocks. Records in staging counted as replayed too, before any had drained.

**A wrong guess, but a bug too.** The first reading blamed the scrub, which gives a block with no checksum that of its present content, even while the folder is held.
The test's file was adopted blank, so it has no such block. With a file in its first pass, that does lose the later write.

**Fix.** The replay ends once its records are applied and no staging is left. The first pass over an adopted file waits while the folder is held or its replay is wary.

**Not chosen.** Letting no adopted checksum vouch for a block: a standby's catch-up would copy all that it replaces in a seeded file.

**Cost.** A standby stays wary, and so reads before it writes, until its staging has drained. A source that crashed in a first pass, and starts without its standby,
goes on with that pass only once it has applied its journal.

**Tests.** `OldFolder.StaysWaryWhileTheLastRecordsAreBeingWritten`, `OldFolder.StaysWaryUntilItsStagingHasDrained` and `OldFolder.TakesNoChecksumFromALaterWriteBeforeItsReplay`. Each failed without the fix.
