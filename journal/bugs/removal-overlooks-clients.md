# `reload --yes` removed a volume under a client of `NAME@stale`

**Found** by the tester `clients`, 2 runs of 2.

**Cause.** The guard looked for clients of the plain name only.

**Fix.** It takes each export's volume, so it sees a drill's clients too.

**Test.** `test_a_volume_is_not_removed_under_a_client_of_its_drill`, which failed without it.
