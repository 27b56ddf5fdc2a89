# Two shards that did not follow a reload after a change of roles

**How they showed.** A tester added a removed shard again after a switchover: `reload` exited 0, and the volume was refused
until a second one. And once a volume was added at a promoted site, a salvage that compares refused until the fenced nodes restarted.

**Causes.** The shard's leftover copy was promoted, and kept that layout. A fenced shard was never opened again.

**Fix.** A shard that the promoted cut lacks starts on its configured volumes. A fenced one is opened again if its volumes change.

**Tests.** `tests/config/test_reload_after_promotion.py`. That of the salvage failed before. The other passed on the build before
the fix, as did the tester's script there. `test_a_database_that_has_grown_is_carried_back_whole[False]` failed without that half.

**Cost.** Such a reload ends the fenced shard's running salvage and the connections to its `@stale` exports.
