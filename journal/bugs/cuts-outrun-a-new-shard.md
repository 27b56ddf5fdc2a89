# The standby committed cuts before it had heard of a new shard

**Who found it.** The tester of clients and reloads, in 5 of 9 runs.

**How it showed.** With the link down, a database gained a volume in a new shard. A record went there, and then its page to an old volume. The link came back for a second,
and the source was lost. `promote` served the database with the page, and without the new volume.

**Cause.** A new shard is no member of the cuts, so only the config says that its database is unprotected. Nodes poll for the config, and the old shards shipped sooner.
A volume that joins an old shard was safe: a copy refuses a layout that its config lacks.

**Fix.** The same refusal for shards. A hello names the shards that share a database with its own, also a stand-in's, and the owner greets anew when they change.

**Not chosen.** The config's version in every hello: a standby node that cannot take an unrelated change would stop all its shards.

**Cost.** Such a shard ships a second or two later. A node of 0.2.0 does not check.

**Test.** `NewShard.NoCommitComesBeforeTheConfigThatHasIt`.

## A host that missed the reload (N110)

**Found** by reading. Such a host takes writes that depend on the new shard's, and ships them with its old hello until it has polled.

**Fix.** The new shard refuses a database's volumes until the owners of its other shards run on the config (`node/new_shard_wait.h`). It stores that they do, so it waits only once.

**Rejected.** Refusing the reload while such a host is silent: the host may as well be lost just after the rehearsal.

**Cost.** While that host is away, the new volume is refused, as is the rest of its database.

**What is left.** A stand-in greets by its leader's config. So the owner must take the config and a write, and die, before a leader that missed the reload has read etcd, which it does every second.
`AStandInShipsNothingBeforeTheStandbyKnowsOfANewShard` shows it, with a leader that is kept from taking the config.

**Options for that, on paper only.**

- The owner goes alone until the standby has its new hello, as for a change of volumes. The loss of that host in an outage of the link would then stall the whole image.
- The new shard also waits until the standby has the config, or else every node that could lead. With the link down and any one host away, its database would be refused until either returns.
- The shard's key names its kin, and a stand-in greets by that. The new shard would have to wait for that write to etcd, and a leader of 0.2.0 would ignore it.

**Tests.** `NewKin.*`.
