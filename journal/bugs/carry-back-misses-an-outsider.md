# `rejoin` did not find a shard that serves outside the cuts (K71)

**Found by** `test_a_database_is_carried_back_to_a_site_that_has_lost_both_its_copies`, which failed once: `rejoin` said that the shard was "not ready in both sites".

**Cause.** A restored shard serves before it has joined the cuts again. A site's summary sets such shards aside, and at a source it then named no node for them.
`rejoin` refused for as long as that lasted. By reading, two more commands went by the same list: the end of an interrupted carry-back passed such a shard over, and
`salvage`, which compares with it, looked up a node that was not there. That this was the cause of that one run is inferred from its message.

**Fix.** At a source, the summary names the node of each shard that serves, whether or not the cuts cover it.

**Test.** `CarryBack.ReachesAShardThatIsOutsideTheCuts`, which fails with that message without the fix.
