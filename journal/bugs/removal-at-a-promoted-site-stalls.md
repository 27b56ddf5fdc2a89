# A promoted site could not remove an idle shard (N137)

**Found by** the tester of upgrades. Before the rejoin, `reload` waited 60 s for the shard's files to be brought up to date, and failed.

**Cause.** Not the upgrade. The wait counts on the outbox, which applies its journal once 64 cuts are unsent. Second copies that keep up take every cut, so that never came.
But their commits apply nothing, since the changes are kept for the rejoin. The controls passed by chance: a pause of 300 ms in the commits takes a view, which lets the applier go on.

**Fix.** `history::LastCommit` also takes that view once the committed cut has stood at one place in the journal for 2 s. So the volumes never pass the cut that a restore may need.

**Cost.** Before a rejoin, one short view each time that a shard falls idle.

**Test.** `PromotedSite.RemovesAnIdleShardWhileItsSecondCopiesCommit`.
