# One sick standby disk makes a good backup exit 1

**Found by** the tester of clients, on dd823161.

**How it showed.** With one standby disk full or hung, the backup was made from the other and compared equal. The run exited 1, printed no folder, and
left the previous list of changes behind.

**Cause.** `SiteSnapshots::delete_ids` fails if any copy that answers does, even one that never had the snapshot. `tidemark-backup` runs that deletion
under `set -e`, after the backup is in place.

**Fix.** A copy that cannot store a deletion counts like a silent one, if it never kept the snapshot or the other copy has stored the deletion: it learns of it from that.
The script prints its folder before it tidies up, does not fail for that, and deletes every earlier snapshot that its folders name.
At first it went by the names' prefix. A tester showed that this deleted those of another machine whose folder has the same path (`test_two_chains_at_one_path_stay_incremental`).

**Tests.** `test_a_backup_that_is_whole_exits_with_0`, `SickCopy.ADeletionNeedsOneCopyThatCanStoreIt`.
