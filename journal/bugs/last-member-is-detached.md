# Several `detach` runs at once removed every member

**Found by** the simulator (seed 4219169, on 493d7fa). No answer was wrong: status said that the site could not be promoted.

**Cause.** Each run checked that another shard would stay. With no member left, the leader then made members of all that offered anything,
though the committed cut lacked them.

**Fix.** The standby's leader keeps the last shard of its image, unless the config has removed it. Others join only with a commit.

**Test.** `Detach.OrdersThatCrossLeaveTheLastMember`.
