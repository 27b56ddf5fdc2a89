# W8: `restore` erased an intact adopted volume

**How it showed.** A node lost its data folder during the first copy of an adopted volume. `restore --yes`
said that no write was lost, and 46 of the volume's 64 MiB then existed nowhere.

**Cause.** The plan marked the volume unsound, and pulled it all the same. More widely, a restore wrote over
whatever a disk held once it had been judged lost, also writes that only that disk had answered.

**Fix.** A lost node reports which adopted files hold data, and the plan does not pull those of which the
standby has no sound image. The list is stored at the first order, so a half-pulled blank file does not pass
for an intact one in a second run. Apart from any plan, the node sets aside every byte that a restore
overwrites, in `salvage/lost-disk-TIME`, by the observer that a rejoin uses.

**Tests.** `test_overwriting.py`: `test_a_restore_leaves_an_adopted_volume_that_the_standby_lacks` and
`test_a_restore_sets_aside_what_only_the_old_disk_had`. Both failed without the fix.
The plan also took a stopped standby copy for one with no image. It now refuses, as for a silent one (`StoppedCopy.*`,
which was not run without the fix).

**Not chosen.** Never pulling an unsound volume: onto an empty disk, the standby's part is all there is.

**Cost.** A restore onto an old disk needs room for what differs, and each applied batch takes two more syncs.
The speed was not measured. One new field each in the shard's state and in the restore's standing.
Volumes on other hosts that go back with their database, by `--yes`, are not set aside.
