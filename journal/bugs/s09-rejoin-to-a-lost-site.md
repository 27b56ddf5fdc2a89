# S9: the advice of `promote` shuts away the last copy

**How it showed.** The promoted site was lost before the failback. `promote` at the fenced site said to rejoin, `rejoin`
exited 0 with no source in reach, and the only copy could no longer be read.

**Cause.** `rejoin` never asked whether there was anything to rejoin.

**Fix.** It refuses unless the promoted site serves a shard. Both commands name `--image before-rejoin`.

**Test.** `test_a_fenced_site_does_not_rejoin_one_that_is_lost` in `tests/hosts/test_silent_nodes.py`. It failed before.

**Cost.** `rejoin` must run on a machine that reaches both sites.
