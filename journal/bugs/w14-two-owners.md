# W14: two nodes take writes for one volume

**How it showed.** The review of the commands moved a shard's home in the standby while the old home was cut off, and then
promoted. Both nodes confirmed writes. Since nodes fetch the config by themselves, the case no longer shows it. A node
that hears of the epoch before the config still took itself for the owner, and then refused that config for good.

**Cause.** The epoch named only the owners that were not at home, so each node asked its own config for the rest.

**Fix.** The epoch names every owner. A reload still may not move a home that serves, but a node takes an accepted config that does.

**Test.** `Owners.AnOldHomeThatMissedTheMoveDoesNotServeBesideTheNewOne`. It failed before.

**Not chosen.** Letting `reload` fail while a node is silent: an interrupted one leaves the same state.

**Cost.** The record grows by the names of a shard and a node for each shard, some 20 bytes. That was not measured. Until the
next epoch, a removed shard's name can return only with its old home.

**A shard that the promoting command's config lacks** has no owner in the epoch, so two nodes could each be its home. Such a shard now starts
as after a restart, and etcd's note lets only one serve. It then needs etcd. `Owners.TwoHomesOfAShardThatThePromotionDidNotKnowDoNotBothServe`.
