# S30: a database that was attached still barred the rejoin

**Found by** the promise check on 909495f, in `behind-whole`.

**How it showed.** A database gained a volume after the cut that `promote --image whole` took. The operator attached it, and a second `attach` said that nothing was withheld.
`rejoin` refused all the same: "db000 must be carried back". After the advised `reload`, status named the new volume as withheld, and `rejoin` still refused.

**Cause.** The epoch withholds the new volume, but the promoted site has no such volume until a `reload`, so `attach` cannot reach it. The plan of the
carry-back counted it, though the rest of the database had been given up.

**Fix.** A database is not carried back once a volume that the promotion withheld takes writes, unless a restore or a carry-back holds another.
The rejoin sets the old source's content of the new volume aside, as it does that of the others.

**Test.** `test_an_attached_database_that_gained_a_volume_bars_no_rejoin`, with the `reload` before and after the rejoin. Both failed without it.

**Cost.** None. The new volume still needs its own `attach` after the `reload`, as it is blank, and status says so.
