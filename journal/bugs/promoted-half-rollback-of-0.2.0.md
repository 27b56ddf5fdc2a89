# After the upgrade, `attach` served half a rollback that 0.2.0 had promoted (N105)

**Found by** the tester of upgrades, on c36b319c.

**How it showed.** A plain `attach` served blocks of two moments.

**Cause.** That release's promotion withheld the database, but kept no note of the rollback.

**Fix.** `attach` refuses a withheld database that still has the export names of such a promotion, if the site has a rollback's undo snapshot of it.

**Cost.** One whose rollback had ended, and that is withheld for another reason, needs `--even-if-mixed`.

**That was not enough.** Nothing kept the undo, a silent copy counted as having none, and `promote --at` or another change of roles left no sign.
Now the owner writes the rollback into its layout as it starts (`node/older_rollbacks`), from where it goes wherever the content does. It also goes by an undo that has ended,
unless the promoted cut lacked a shard of it, which explains the withholding too. Every copy keeps such an undo. `attach` still asks the other copies, as the owner may have missed
the snapshot, and refuses while one is silent.

**Nor was that.** 0.2.0 stored nothing else. If it had itself restored the shard, or deleted the undo of a database that was also detached, nothing could tell.
So the proof is turned round: every copy marks each volume that is withheld when it first opens an earlier release's state as a presumed mix. The mark goes wherever `mixed_by` does,
and a carry-back or a rollback ends it. That made `attach`'s search of the other copies' snapshots needless. Against a node that still runs 0.2.0, it goes by the export's name alone.

**Cost.** A database that 0.2.1 withheld needs `--even-if-mixed` too, since its state does not say whether 0.2.0 ran before.

**Tests.** `tests/upgrade/test_rollback_upgrade.py`.
