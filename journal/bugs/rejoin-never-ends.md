# `rejoin` waited for ever once its site was the source (N45)

**Found by** the reviewer of the design.

**How it showed.** The promoted site was lost in a rejoin, and the operator ran `promote --image before-rejoin`. The first command never returned.
By reading, one shard that never finished starting also kept its node from answering `attach` and `detach`.

**Cause.** The last loop looked only for a promotable standby. A node answered any order only once all its shards had settled.

**Fix.** The loop fails when the epoch changes. `detach` waits for no shard, and `attach` only for those that serve. A node forgets the orders of callers that have gone.

**Test.** `test_a_rejoin_ends_when_its_site_is_promoted`. The second part has none.

`switchover --cancel` still waited 30 s for such a shard, and then called its node silent. The command now repeats its order for up to 10 s while a shard starts,
and then says what that waits for: `StalledSwitchover.ACancellationNamesAShardThatCannotStart`.
