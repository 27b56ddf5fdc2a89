# W19: a volume that never reached the standby is served blank

**How it showed.** A volume was adopted while the link was down. `promote` said "every volume", and after a restart the
usual export read zeroes.

**Cause.** A volume that the image lacked altogether counted only as pending, so the epoch did not withhold it.

**Fix.** A standby's copy reports it as incomplete, like one whose first copy has begun. Status, `promote`, `switchover`
and the epoch then treat it as they do those.

**Test.** `test_a_volume_that_never_reached_the_standby_is_withheld` in `tests/test_older_files.py`. It failed before.

**Cost.** Its database is unprotected from the reload on, as the manual says, and not only from the first copied byte.

**Left open.** If no standby node got the config, the promoted site knows of no such volume, and a reload adds a new one. It is in the
state that it would be in had there been no reload, so `promote` cannot tell. Only a source that served no new volume until the standby
knew of it would differ, and its writes would then wait for the link.
