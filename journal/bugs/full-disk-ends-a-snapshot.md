# N149: a full disk ended named snapshots

**Found by** reading. It was by design, and a test demanded it.

**How it showed.** Ransomware overwrites everything, so the old content fills the standby's disks. The snapshot from before then ended, just when it was needed.

**Cause.** Replication came before every snapshot but a rollback's.

**Fix.** [Replication waits instead](../decisions/snapshots-on-a-full-disk.md).

**A second route.** `verify --repair` on a full disk could not save what it replaced, and then ended every snapshot and point of the copy. Now the repair fails.

**Tests.** `SnapshotOnAFullDisk.*`, `Recorder.ARepairOnAFullDiskFailsAndEndsNoHold`, and `test_replication_waits_for_a_snapshot_on_a_full_disk_and_a_promotion_does_not`.
In random runs a full disk no longer excuses a standby. The tests of giving way now make their snapshots expendable, and are otherwise unchanged.
