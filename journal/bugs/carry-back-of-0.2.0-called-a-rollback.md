# `attach` called a carry-back of 0.2.0 "half rolled back" (N107)

**Found by** the tester of upgrades.

**How it showed.** After the upgrade, the refusal advised a rollback, and not another `rejoin`.

**Cause.** 0.2.0 stored both alike in the layout, and noted only a rollback beside it. The upgrade took every unfinished rewrite for a mix.

**Fix.** The owner takes one that has no such note, of a volume that is withheld since the promotion, for a carry-back. The refusal for a carry-back names `rejoin`.

**Tests.** `HeldByAnOlderRelease.*`, on the state as 0.2.0 stored it. It was not run on that release's programs.
