# N147: the manual's restore of a backup exited 0 with a mix

**How it showed.** With one file of a backup missing, qemu printed an error, the manual's loop went on, and the database served an old data volume beside a new log.
An interrupted loop left the same, and a disaster meanwhile promoted it.

**Cause.** The loop wrote through the ordinary exports, so nothing knew that the volumes were half done.

| Option | Verdict |
|---|---|
| Check the files first, and stop the loop at an error | Mends the missing file alone. An interruption, a handover and a promotion still serve a mix. |
| Erase each volume's beginning first, and write it last | Needs no change in the nodes. But it trusts every engine to refuse such a volume. |
| A rollback with the backup for its snapshot | It would give an undo. But a rollback needs a standby with room for all the old content, and a backup is for when that is gone. |
| A rollback's hold, with the data sent by the command | Chosen. |

**Fix.** `tidemark restore-backup` opens and checks every file of each chain, and compares the volumes with the backup's own config. It then halts and holds the volumes as a rollback does,
with the backup's folder in the layout, so a restart, a handover and a promotion all know. The data goes through the restore's own service, so no NBD port is needed.

**What the first try missed.** `qemu-img check` passes a file that lacks less than a cluster, and qemu reads zeroes there. Nor did anything tie a file to its folder, so swapped files restored as a mix.
`tidemark-backup` now lists each file's `cksum`, which needs no other package. For an older backup, the map of its data must end within the file.

The service's version rose with the new order. At first it did not: a node of 0.2.1 took each write for a request with no order, and the command exited 0 with a mix.

**Tests.** `tests/recovery/test_restore_backup.py`, and the manual's command in `test_postgresql_and_dovecot_recover_from_a_chain_in_a_new_group`.

**Left.** A backup of an earlier release has no list, so rot and swapped files go unnoticed there.
