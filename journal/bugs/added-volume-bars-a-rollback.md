# An added volume barred a rollback to before it (N106)

**Found by** a tester, on c36b319c.

**How it showed.** After a database gained a volume, `rollback --at` refused every earlier point. After a switchover or a restore, so did `--to`.

**Cause.** The point's snapshot was asked of today's volumes. And only the layout knew when a volume came, which a promotion forgets.

**Fix.** The config [notes when each volume came](point-lacks-a-removed-volume.md). If the snapshot cannot be made, the rollback leaves out the newest volumes in turn,
and its plan then checks that each of those came after the point.

A tester then found that a volume in a shard which the snapshot lacks ended the command with `devices::at`. Such a shard is now only erased (`RollbackOverlap.AVolumeThatIsNewer…`).

**Left.** A volume that 0.2.0 added has no such note. `snapshot create --database --at` still needs every volume.

**Test.** `test_an_added_volume_bars_no_rollback`.
