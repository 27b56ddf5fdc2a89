# A point passed for whole though it lacked a removed volume, and three like leads (N63)

**Found by** reading, by the reviewer of the design and the tester of backups.

**How it showed.** In the simulator, a database lost a volume by `reload`, and was then rolled back to a point at which it had used that volume, with no word of it.

**Cause.** A point was judged by the volumes of today's config.

**Fix.** `reload` notes in the config after which commit each volume came, and after which it left which database. `promote --at` withholds a database that has lost a volume
since its point. `rollback` refuses, until `--without-volume` names it.

**Rejected.** A position in the shard's layout: a whole shard can be removed, and its layout goes with it. A cut's number is a place in every journal.

**Other routes.** A drill, a snapshot that was made from such a point, and `snapshot exports --database` showed the remaining volumes with no word. All now ask
`inspect/removed_volumes`. A removal that 0.2.0 made has no note, but each copy's point lists the volumes that it had, so the copies name those that are gone.
The test is `test_no_command_takes_a_point_without_a_removed_volume_for_whole`.

**A changed `database` key** (N124) hid the removal, as a tester found: only the name at the removal was noted, and matched with today's. Each such change now has its place among the cuts too,
and a removal counts for today's databases of the volumes that it was with at the point: `test_a_removed_volume_counts_for_its_database_of_then`. That place was the last commit,
so the points of a backlog that waited then went by the new key. It is now the source's newest cut: `test_a_point_of_a_backlog_goes_by_the_databases_of_then`.

**Removals by 0.2.0.** It did not store a removed volume's database, and at first the name decided. Such a volume now counts for every database, at the points that had it.
If its whole shard went, no copy is left to name it, but the point's members still have that shard: then every removal without a date counts. Later points are not affected.
The tests are in `tests/upgrade/test_older_removals.py`.

**Test.** `RemovedVolume.OnlyAPointThatHadItIsRefused`, and `test_a_point_that_has_lost_a_volume_is_withheld`.

| Other lead | Finding |
|---|---|
| A null front end after SIGTERM | `carry` had been mended, but `abandon` still skipped the check for its own command. `RollbackOverlap.ANodeThatStops…` has both. |
| A point that held a withheld mix | Ended when [an attach got a position](attach-outruns-the-repair.md). `RollbackOverlap.APointOfAWithheldMix…` holds that. |
| The wrong undo snapshot | Ended when [the layout named it by its id](half-a-rollback.md): `may_undo` accepts no other. For one that 0.2.0 began, see `tests/upgrade/test_rollback_upgrade.py`. |
