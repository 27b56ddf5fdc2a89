# A rollback blocked another host's restore, and a reload left it with no way on

**Found by** the reviewer of the design.

**How it showed.** `restore` of one host failed with "a rollback is running" on another, or withheld the database of an interrupted one.
After a reload had added a volume to a half rolled back database, both the rerun and the undo failed with "lacks volume".

**Cause.** The restore's plan abandoned every held volume of the site. The rollback's plan needed every volume of the config in its snapshot.

**Fix.** A restore never abandons a rollback. The way out for one whose snapshots are lost is now `attach DATABASE --even-if-mixed`, which names it.
A volume that joined in the middle of a rollback stays as it is, since no undo could keep it. One that the layout shows to be newer than the snapshot
becomes blank, and the undo keeps it.

**Rejected.** Blanking every volume that the snapshot lacks. It may have been of another database then, or be only on a silent copy.

**Left.** Where the layout cannot show that the volume is newer (a promotion since, or a shard that the snapshot does not cover), the rollback
still refuses, and says how to leave the volume out.

**On the rollback's own shard,** a lossy restore that had to take back another database was still refused, as a shard obeyed one command at a time (N32). It now has a second session,
which only such a restore may use, and both transfers share the service by their tickets: `ARestoreTakesBackAnotherDatabaseOfItsShard`. To interrupt the rollback instead would keep its database down.

**Tests.** `RollbackOverlap.AnotherHostIsRestoredBesideIt`, `AVolumeThatIsAddedMidway…` and `AVolumeThatIsNewerThanTheSnapshot…`.
