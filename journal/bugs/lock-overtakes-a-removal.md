# N204: a node that heard of a lock before an earlier removal refused that config

**Found** by reading. A source node is away while a volume is removed, and a snapshot is then locked. When it returns, the lock and the config reach it by different ways. If the lock
comes first, it takes the removal for an attack on that snapshot. It stayed on its old config, and would refuse each later reload, for as long as the lock.

**Fix.** A lock bars a config only until another node of the source site runs on it (`Host::Events::veto`). That node applied the same guard when the removal was new.

| Option | Why not |
|---|---|
| The lock names the config that it was made under | The latest decree stands, so an operator's key could end the guard with a later lock that names a future config. |
| Take it from etcd, or from the standby | An operator's key can put a config in either without any guard. |

**Cost.** A source node that has missed a lock could always be handed a removal, by a changed program. That now spreads from it, where it used to cost only that node's shards.

**Test.** `test_a_node_that_was_away_takes_a_removal_from_before_a_lock`.
