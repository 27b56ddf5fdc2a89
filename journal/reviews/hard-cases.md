# Known hard cases

Tests without a folder are in `testing/simulator/tests`.

| Case | Test |
|---|---|
| A source returns with fewer records than were shipped | `Disks.ASourceThatReusesShippedPositions…`, `Disks.AnOldOrEmptySourceDisk…` |
| A bound moves back; a slow read; a hidden stall; thinning; a reused term; two leaders' numbers | `cut`: `CutRules.*` |
| The copy that survives is out of step | `Promotion.TakesTheCopyThatIsInStepOrNone` |
| etcd's commit falls back | `Promotion.TakesTheNodesCommit…`, `Promotion.FindsAnImageAfterEtcdFallsBack…` |
| A commit comes long after its report | `Promotion.AReportedCutStaysWhole…` |
| A home node misses a promotion | `Promotion.AHomeNodeThatMissedIt…` |
| A cut waits in a queue | `Shipping.LagCountsTheTime…` |
| A cycle ships a later one's data; a resend reads new data; merges restart shipping; small writes swell | `backlog`: `ChainTest.CycleNeverShips…`, `OldContentIsKept…`, `ShippingDoesNotStartAgain…`, `WritesTravelAsExactRanges` |
| One shard stalls, and the others fill the standby | `Shipping.AStalledShardDoesNotWedge…` |
| Seals, fencing of neighbours, lost tails, answering alone, unmirrored reads | `mirror`: `MirrorRule.*` |
| A handover meets a power cut, a lost heir, an etcd that goes back, a promotion or a restore | `node`: `HandoverFaults.*` |
| A host is left behind: half a cycle, volumes at three cuts, later hiccups, the source's list of changes | `TwoImages*` |
| The deposed site is promoted by mistake | `Fence.*` |
| Failback misses what was shipped but not committed | `Rejoin.TakesBackWhatWasShipped…` |
| Either side dies in the reconnect | `Shipping.EitherSideMayDie…` |
| Zeroes over the standby's data | `Shipping.ZeroesReplace…` |
| A stalled write is resent | `Disks.AFullSourceStallsWrites…` |
| A flush on another connection, then a power cut | `Disks.AFlushOnOneConnection…` |
| Bits flip | `store`: `Recovery.*`, `LastSync.*`, `Spilling.Damaged…`; `backlog`: `ChainTest.FlippedBit…`, `DamagedOldContent…` |
| The link flaps in a resync; writes take 90% of the link; a kill in a long outage | `Backlog.*` |
| The standby is down for 100,000 cycles | `Shipping.DiskUseAndFileCount…` |
| Two sites cannot agree | `Shipping.SitesThatCannotAgree…` |
| Wall clocks step | `Shipping.WallClocksMayStep…` |
| A disk fills | `Disks.AFullSource…`, `Disks.AFullStandby…` |
| A promotion or switchover is killed at each step | `Promotion.KilledAtEachStep…`, `Switchover.InterruptedAtEachStep…` |
| A log volume is restored without its data volume | `restore` tests, under the rule `restore-whole-databases` |
| A rollback meets a fault, a promotion or a handover | `restore`: `Rollback*` |
| A volume grows | `node` tests, under the rule `size-belongs-to-the-cut` |
| A reload or a restore meets a fault, a promotion or another change | `Changes.*`; `restore`: `ChangedVolumes.*` |
| Verify runs on a busy volume | `history`: `VerifySeeds.*` |
