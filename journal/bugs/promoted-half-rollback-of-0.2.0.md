# After the upgrade, `attach` served half a rollback that 0.2.0 had promoted (N105)

**Found by** the tester of upgrades, on c36b319c.

**How it showed.** A plain `attach` served blocks of two moments.

**Cause.** That release's promotion withheld the database, but kept no note of the rollback.

**Fix.** `attach` refuses a withheld database that still has the export names of such a promotion, if the site has a rollback's undo snapshot of it.

**Cost.** One whose rollback had ended, and that is withheld for another reason, needs `--even-if-mixed`.

**Left.** Nothing keeps that rollback's snapshots. Once the undo is deleted or has expired, or after `promote --at` or another change of roles, there is no sign.

**Test.** `test_it_is_not_attached_after_that_release_has_promoted_it`.
