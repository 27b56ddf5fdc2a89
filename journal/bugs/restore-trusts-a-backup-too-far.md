# `restore-backup` exited with 0 after restoring damage, or leaving a database out (N279, and part of N285)

**Found by** the tester of backups, and the tester who played an operator's week. The third route was read by the first.

| How it showed | Cause | Fix |
|---|---|---|
| A folder had lost its `checksums`, and a decayed byte was restored. | Any folder without the file passed for one of 0.2.1. | A backup's `cluster.toml` says that it has checksums. A folder may lack them only if that file is there, does not say so, and no file that it rests on has them. The command then says what it cannot check. |
| A database that the group no longer had was named nowhere. | "All" meant the group's. | Without `--database` it refuses, and names the backup's other databases. |
| A volume that a reload gave to another database during the check would be overwritten. | The config was from before the check, which can take hours. | The config is taken again afterwards. If its databases differ, nothing is changed. |

**What remains.** A full backup of 0.3.0 that has lost its `checksums` looks just like one of 0.2.1, which must stay restorable. The command can only say that it has none.

**Cost.** A script that restores a backup with a removed database must now name the others.

**Test.** `test_a_restore_takes_nothing_on_trust_and_leaves_nothing_out`. Two older tests imitate a backup of 0.2.1, and now also take the new line out of its config.
