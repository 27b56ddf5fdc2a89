# One sick standby disk makes a good backup exit 1 (N90)

**Found by** the tester of clients, on dd823161.

**How it showed.** With one standby disk full or hung, the backup was made from the other and compared equal. The run exited 1, printed no folder, and
left the previous list of changes behind.

**Cause.** `SiteSnapshots::delete_ids` fails if any copy that answers does, even one that never had the snapshot. `tidemark-backup` runs that deletion
under `set -e`, after the backup is in place.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_backup_that_is_whole_exits_with_0`, expected to fail.
