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
and a removal counts for today's databases of the volumes that it was with at the point: `test_a_removed_volume_counts_for_its_database_of_then`. That place is the last commit,
so the points of a backlog that waited then go by the new key.

**Left.** 0.2.0 did not store a removed volume's database, so its name decides, as it does by default. To count it for every database would bar ordinary rollbacks.
If 0.2.0 removed its whole shard, no copy is left to name it. `test_a_point_is_not_whole_without_a_volume_of_any_name`, a known bug's, shows the first.

**Test.** `RemovedVolume.OnlyAPointThatHadItIsRefused`, and `test_a_point_that_has_lost_a_volume_is_withheld`.

| Other lead | Finding |
|---|---|
| A null front end after SIGTERM | `carry` had been mended, but `abandon` still skipped the check for its own command. `RollbackOverlap.ANodeThatStops…` has both. |
| A point that held a withheld mix | Ended when [an attach got a position](attach-outruns-the-repair.md). `RollbackOverlap.APointOfAWithheldMix…` holds that. |
| The wrong undo snapshot | Ended when [the layout named it by its id](half-a-rollback.md): `may_undo` accepts no other. For one that 0.2.0 began, see `tests/upgrade/test_rollback_upgrade.py`. |
