# An attach overtook the backlog, and half a restore could be attached

**Found by** the reviewer of the design, and the tester of the known bugs.

**How it showed.** A withheld database was repaired by a rollback and attached while the link had a backlog. A failover then served the unrepaired
content as whole. And `attach` served a volume that an interrupted `restore --yes` had taken half way back.

**Cause.** `is_withheld` had no position, so clearing it spoke for every earlier cut. Only a rollback marked its mix.

**Fix.** Before a withheld volume is attached or rewritten, the layout gets the range of the journal in which it was withheld, with the rollback that
had mixed it, if any. It is kept among the restores, so all that handles those (a promotion, a handover, a rebuilt disk, status) handles it too.
Any rewrite of a served volume counts as a mix until it ends, whether or not it names a snapshot.
This replaces the earlier rule that finishing a mix is a restore that began before every cut.

**Rejected.** Raising `whole_from` at the attach. That also condemns the sound points from before an abandoned restore, and forgets the rollback's snapshots.

**Cost.** An attached database is unprotected until the standby has committed the journal up to the attach. A carry-back that 0.2.0 left interrupted
counts as a mix if it is abandoned.

**Tests.** `RollbackOverlap.AnAttachDoesNotOvertakeTheRepairOfAWithheldDatabase`, and four of `Interrupted.*`. All failed without the fix.
