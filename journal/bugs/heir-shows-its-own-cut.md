# N225: a promoted site showed a lag though the other site had nothing

**How it showed.** Seed 11002663 `--with rollback`, at 07b4037b: "east reports cut 41, which was never committed". The site had been promoted, the link was down, and an heir's disk hung in a handover.

**Cause.** Before the rejoin, cuts commit among the second copies. `Interim::correct` keeps those out of what an owner or a stand-in says, and a second copy is not listed with the shards.
But an heir is listed from when it is the owner, and stays in the role `Receiving` until it has drained. It then gave its own cut and lag, and `status` took them for the other site's.
That lasts milliseconds in every such handover, and longer on a slow disk.

**Fix.** `Receiving::describe` gives no cut and no lag for an owner at the source.

**Test.** `HandoverBeforeTheRejoin.NoStepOfItPassesTheHeirsCutOffAsTheOtherSites` looks after every event. It failed before.
