# A source node that had lost its disk under 0.1.0 did not start after the upgrade

**How it showed.** The tester `operator` found it, in two forms. In both only the node's log said why it waited, and `restore`
saw no lost disk. No data was lost.

1. 0.1.0 had started on the empty disk and waited for `restore`. The upgraded node took the folder for another group's.
2. The host was detached under 0.1.0, and came back empty after the upgrade: "its file has a shard that the group lacks".

**Cause.** 1: `Provenance` objected that others know the shard by writes that it lacks, which is true of every lost disk.
2: with no accepted config, `Search` takes a host's file only if each shard that the disk lacks is a member. A detached one is none.

**Fix.** 1: a shard whose stored state says that it is lost draws no such objection. It cannot serve, and the other objections stand.
2: a shard also counts as the group's if etcd has its note of this epoch. That note makes the empty disk lost, so it is not served blank.

**Test.** `test_a_disk_that_it_lost_is_restored_after_the_upgrade` in `tests/upgrade/test_released.py`. Both cases fail without the fix.

**A detached host of which etcd has no note (K43)** still waited for a `reload`, as did one that had never run. It now starts once every other node of the group runs on
the same file, which is the leader's own test for the first config. Its disk is then judged as any other. A node that waits gives `status` the reason.
Test: `Detach.AHostThatHasNeverRunJoinsByItself`.

**Left.** A node that 0.1.0 started on an empty disk, and that was stopped before it stored the verdict, still waits. Its folder cannot be told from another group's,
and the log names the way out. That is the file that vouches for the folder, not a `reload`. The gap is one save wide: with the other nodes or etcd paused, four tries each ended before it or after it.
So `test_a_disk_that_was_lost_just_before_the_upgrade_is_called_lost`, a known bug's, takes the verdict out of a real superblock.

**Cost.** One more read of etcd in each round of a search for a config, if a shard is no member.

**On the way.** The first form read the notes at every search. That moved the simulator's timing, and showed
[a fault of the reload](reload-leaves-a-copy-behind.md) that has nothing to do with this one.
