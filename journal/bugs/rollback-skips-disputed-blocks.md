# A rollback exited 0, and left blocks that a trusted file had got wrong (N144)

**Found by** the check of promises on 0.2.1, by reading, and then shown on real processes.

**How it showed.** 64 blocks of a source's file were changed, and taken with `trust-volume`. A rollback said "0 B differ" and "Rolled back", and left them.
Once the dispute was settled, the standby had them too.

**Cause.** To save checksums on the link, the standby compared the target with the undo snapshot, its *twin*, and never asked the source. Only bad blocks turned that off.
The plan's figure and the undo snapshot are the standby's too, so both were wrong as well.

**Fix.** The twin is deleted, so what is rewritten is always found by comparing with the source. If any copy says that the shard's copies are not known to be equal,
the rollback first runs a quick `verify` of its volumes, before it shows the plan. It refuses if they differ. It asks again before it stops the engines.

| Option | Why not, or why |
|---|---|
| Turn the twin off for a trusted volume | A list of exceptions is what failed. `verify` can find differences that no flag tells of. |
| Only compare with the source | The volume is right, but the undo lacks what was served, and that may be its only copy. Where the source already equals the target, the standby keeps its own version. |
| Refuse until the first comparison has ended | That takes hours after an adoption, and never ends while a copy is away or before a rejoin. |
| Always verify first | Every rollback would wait for a copy that is starting, for no gain in the usual case. |
| Compare with the source, and verify in doubt | Chosen. Writing the ranges again through the export is a way on that needs only one other copy. |

**A wrong guess.** The refusal first advised `verify --repair --trust-source`. Its test then got the trusted bytes back from the snapshot: a repair
takes the standby to have been wrong all along, and so changes each snapshot that has not saved that block. A settlement goes through the journal, and changes none.

**Cost.** 4 KiB of checksums cross the link for each 2 MiB that has a change. A volume that has no checksums yet is read twice at the source, once with its engine stopped.

**What is left.** A database that is withheld or half rolled back gets no new undo, and is not verified first. It ends right, but the plan's figure is the standby's.

**Tests.** `DisputedRollback.*`.
