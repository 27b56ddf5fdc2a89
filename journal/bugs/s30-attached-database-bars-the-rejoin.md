# S30: a database that was attached can still bar the rejoin (open)

**Found by** the promise check on 909495f, in `behind-whole`.

**How it showed.** A database gained a volume after the cut that `promote --image whole` took. The operator attached it, and a second `attach` said that nothing was withheld.
`rejoin` refused all the same: "db000 must be carried back". After the advised `reload`, status named the new volume as withheld, and `rejoin` still refused.
Another `attach` then succeeded. Whether `rejoin` works after that was not seen.

**Cause.** Not traced. Probably the new volume is withheld only once the `reload` makes it, and the plan of the carry-back counts it though the rest was given up.

**Fix.** None was tried yet.

**Test.** `test_an_attached_database_that_gained_a_volume_bars_no_rejoin`, expected to fail.
