# A rollback of a withheld database kept nothing of it (U14)

**Found by** the audit of open bugs, by reading.

**How it showed.** After a failover, a withheld database's image may be the newest that is left. A rollback overwrote it, and only printed that this could not be undone.
One withheld volume was enough, so the served volumes of that database lost their writes for good too.

**Cause.** The undo is a snapshot, and no snapshot has a withheld volume.

| Option | Why not, or why |
|---|---|
| Refuse until `attach` | The engine would start on the very content that the rollback is to replace. |
| Set aside from the applier, as a rejoin does | A full disk would then stop the applier, and with it the host's other databases. |
| Set aside from the applier's image, as a carry-back does | That lacks what is only in the journal, such as a restore's writes. |
| Read each place through the store, and set it aside before the write | Chosen: `rejoin::Overwritten`. |

**Fix.** The owner does so for any rollback that names no undo, in `salvage/epoch-N-rolled-back-LSN`. The command refuses such a rollback on a node of an earlier release.

**Tests.** `WithheldRollback.*`.

**Cost.** The source needs room for what differs, or the rollback stops until there is. Each batch takes two more syncs. The files stay until the operator deletes them.
