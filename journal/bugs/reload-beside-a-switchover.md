# A reload beside a switchover left writes stopped, and hung (N127)

**Found by** the tester of clients, three times, with reloads that moved copies. In the simulator it showed at 4 of 24 offsets between the two commands.

**Cause.** The reload opened a shard or a copy again just as the switchover looked at it. That gave up, and left the writes stopped for the operator to decide.
The reload then waited 60 s for the source to serve again, as it had when the reload began.

**Fix.** A switchover whose promotion fails, or whose last check does, cancels itself as `--cancel` would. So it first makes sure that no swap can still land.
It only gives up as before if the standby, or a node of the source, has fallen silent. A reload takes a source that a switchover has stopped for recovered.

**Cost.** Of two switchovers that run at once, one that fails now cancels the other.

**Tests.** `StalledSwitchover.WhosePromotionFailsLeavesNoWritesStopped`, `HoldsUpNoReloadThatBeganBeforeIt` and `DoesNotPromoteOverWritesThatAnotherRunHasStoppedAgain`.

**Left.** At 3 of those offsets the promotion gave a shard to a copy which the reload took away a few milliseconds later. Nobody then serves it, and its data is on the other copy.
`ASwitchoverChoosesNoCopyThatAReloadGivesUp` shows that.

| Way | Why not |
|---|---|
| Compare the sites' configs before the swap | It only narrows the gap, and a hung standby node would hold the check while writes are stopped. |
| A node takes no config while commits are frozen for a promotion | Likely right, but it touches every failover, and a config that is being stored needs a rule too. Not built. |

**Since [rosters](../decisions/rosters.md), a reload moves no copy.** That ended what was left of this. `src/cluster/node/tests/copy_move_test.cc` has its test.
