# A backup exited 0 after its disk had failed a write (N2)

**Found by** the tester of backups.

**How it showed.** One sector of the backup's disk failed writes. The run exited 0, and every block that was restored from it was wrong.

**Cause.** qemu's tools flush as they close a file, and exit 0 if that fails, with the tables unwritten. The kernel reports a failed write-back once, so the script's own `sync` passed.

**Fix.** No tool's word is taken. Each file is synced, dropped from the cache, checked, and compared with the snapshot: a full one whole, and an incremental one in every cluster
that it should hold, through its final chain.

**Rejected.** A cache mode in which qemu never flushes leaves the error for `sync` to find, but misses a table that a full disk refuses at the close.

**Cost.** A run reads its data from the standby twice, and once from its own disk.

**Test.** `tests/recovery/test_backup_disk.py`, for both kinds of backup.
