# K10: a site that went back to a snapshot answers at once

**How it showed.** With the link up, it gave stale reads and confirmed 1,388 FUA writes before it stopped.

**Cause.** A shard served on the word of its own site, which had gone back with it.

**Fix.** Each start [asks the standby](../decisions/shard-states.md), for up to 5 s.

**Test.** `test_snapshots.py::test_a_reverted_site_answers_nothing_with_the_link_up`. With the link down it is [W33](w33-unconfirmed-source.md).
