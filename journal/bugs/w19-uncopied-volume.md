# W19: a volume that never reached the standby is served blank

**How it showed.** A volume was adopted while the link was down. `promote` said "every volume", and after a restart the
usual export read zeroes.

**Cause.** A volume that the image lacked altogether counted only as pending, so the epoch did not withhold it.

**Fix.** A standby's copy reports it as incomplete, like one whose first copy has begun. Status, `promote`, `switchover`
and the epoch then treat it as they do those.

**Test.** `test_a_volume_that_never_reached_the_standby_is_withheld` in `tests/config/test_older_files.py`. It failed before.

**Cost.** Its database is unprotected from the reload on, as the manual says, and not only from the first copied byte.

**A reload that no standby node got.** The promoted site knew of no such database, a reload there served it blank, and the rejoin did not carry
it back. The operator's file is the only witness left. `promote` now names in the epoch each database that the file has and the site's config
lacks, so it is withheld when a reload adds it. The file can only add to what is withheld, and a removed volume does not count.
`test_a_database_whose_reload_never_reached_the_standby_is_withheld_and_carried_back` failed on `main`. It costs an `attach` if the file was edited and never reloaded.

**No more can be done** if `promote` is given an older file too: all that it can reach is as if there had been no reload, and the image is
a true prefix from before it. The same holds for a new volume of a known database, as its shard ships nothing to a standby that lacks it.
Only a source that served no new volume until the standby knew of it would differ, and its writes would then wait for the link.
