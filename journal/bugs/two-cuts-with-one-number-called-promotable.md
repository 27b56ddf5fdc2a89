# Two cuts with one number were called promotable

**Showed** in the simulator: "west is called promotable at cut 34, which no disk holds of s0".

**Cause.** A standby that lost its etcd and disks numbers its cuts afresh. A node came back with an old disk whose cut had the committed number and another term. Until the nodes had heard each other, each called its shard in step, and status compared only numbers.

**Fix.** Status does not count a copy whose image has the committed number but another term.

**Test.** `Shipping.CommitsGoOnWhenAnOldDiskKnowsAnotherCutByTheCommittedNumber`, seed 5.
