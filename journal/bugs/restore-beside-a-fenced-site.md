# After a promotion by 0.1.0, `restore` took the fenced site for a silent one

**How it showed.** The tester `operator` found it. 0.1.0 promoted the west, the east came back fenced, and all was upgraded. A west node then
lost its disk. `restore` and `promote --without-node` said "Bring that site back", and the databases stayed down. 0.1.0 had served them again.

**Cause.** An epoch of 0.1.0 does not record whether the other site has rejoined, so the plan asks that site's copies. Each that
did not answer as a standby counted as one that may have a later image.

**Fix.** A copy does not count if its node says that it is fenced by the source's epoch, no node of its site knows of a rejoin, and the
shard is neither stopped nor starting there. A silent site is refused as before.

**Test.** `test_a_site_that_it_promoted_restores_a_disk_beside_the_fenced_one` in `tests/upgrade/test_released.py`, which fails without the fix.

**Cost.** None.
