# A point passed for whole though it lacked a removed volume, and three like leads (N63)

**Found by** reading, by the reviewer of the design and the tester of backups.

**How it showed.** In the simulator, a database lost a volume by `reload`, and was then rolled back to a point at which it had used that volume, with no word of it.

**Cause.** A point was judged by the volumes of today's config.

**Fix.** `reload` notes in the config after which commit each volume came, and after which it left which database. `promote --at` withholds a database that has lost a volume
since its point. `rollback` refuses, until `--without-volume` names it.

**Rejected.** A position in the shard's layout: a whole shard can be removed, and its layout goes with it. A cut's number is a place in every journal.

**Left.** A removal that 0.2.0 made has no such note. Drills and snapshots' exports show the remaining volumes as before.

**Test.** `RemovedVolume.OnlyAPointThatHadItIsRefused`, and `test_a_point_that_has_lost_a_volume_is_withheld`.

| Other lead | Finding |
|---|---|
| A null front end after SIGTERM | `carry` had been mended, but `abandon` still skipped the check for its own command. `RollbackOverlap.ANodeThatStops…` has both. |
| A point that held a withheld mix | Ended when [an attach got a position](attach-outruns-the-repair.md). `RollbackOverlap.APointOfAWithheldMix…` holds that. |
| The wrong undo snapshot | Ended when [the layout named it by its id](half-a-rollback.md): `may_undo` accepts no other. For one that 0.2.0 began, see `tests/test_rollback_upgrade.py`. |
