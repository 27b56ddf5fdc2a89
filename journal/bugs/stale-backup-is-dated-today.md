# A backup of a stalled standby got today's date

**Found by** the tester of field reports, on 5491986c.

**How it showed.** With the link down for 45 s, a backup exited 0 and had the present time in its name, but lacked a write from before.

**Cause.** The script named the folder by the clock.

**Fix.** It names it by the cut. Two backups of one cut differ by a millisecond, so that names keep the chain's order. The snapshot's name no longer follows from the folder's, so
the folder has it in the file `snapshot`. A cut that is over an hour old makes the run exit 1.

**Rejected.** Making no backup of an old cut: after the loss of the source, that is the one to have.

**Tests.** `test_a_backup_of_a_stalled_standby_is_dated_by_its_cut`, `test_a_chain_whose_folders_are_named_after_their_snapshots_is_extended`.
