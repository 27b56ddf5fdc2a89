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

**Fix.** The new shard refuses a database's volumes until the owners of its other shards run on the config (`node/new_volume_wait.h`). It stores that they do, so it waits only once.

**Rejected.** Refusing the reload while such a host is silent: the host may as well be lost just after the rehearsal.

**Cost.** While that host is away, the new volume is refused, as is the rest of its database.

## A stand-in that missed it

A stand-in greeted by its leader's config. The owner had to take the config and a write, and die, before the leader had it.

**Fix.** The new shard first writes its config's version to `needed-config/SHARD` for each of its kin. The leader reads that after the seal, and does not stand in
while its own is earlier. A like wait for an heir was built, and proved needless: a local copy that lacks the config refuses the stand-in's hello, so it is handed nothing. [The options](../decisions/config-of-a-cut.md).

**Tests.** `NewKin.*` and `LaterConfig.*`.

## A volume that joins an old shard (N177)

**Found** by reading. The standby's refusal of an unknown layout stops commits only if they wait for that shard. One that is left behind or detached stops nothing,
so the rest of the database passed for whole if the source was lost before the standby had the config.

**Fix.** A hello names each volume of the databases that span shards, with its database. And a volume that joins a detached shard waits as those of a new one do.

**What failed.** Making every such volume wait, since its shard may be left behind a moment later. Beside a dead host it then waited for ever, which three tests of `test_two_images.py` showed.
Excusing kin that are left behind was a race: the source forgets which those are while it greets anew.

**Cost.** The rest of such a database ships once the standby has the config.

**Test.** `NewShard.NorBeforeOneThatGivesADetachedShardAVolume`. None shows the wait in a detached shard: the one tried kept its shard out by cutting the link, and failed.

### And its kin's host missed the reload

That host ships under its old hello. The standby refuses the other shard's new layout, and for that very reason leaves it behind. So it took only a config that had reached one host.

**Fix.** The volume waits in a member too, but only if it is its database's first there. Otherwise the standby knows already that the database has a part in that shard.
The wait beside a dead host, which sank the first attempt, has a second way out: every standby copy of the kin has the config. That is all that the hello ensures. It serves a new shard as well.

| Option | Why not |
|---|---|
| Any one standby copy will do | The other takes the old hello, and may be the one that is promoted. |
| Ask the standby in every round | With the link down, each round would take its whole second. |
| Wait at a promoted site too | Its promotion makes anew each volume that never crossed, perhaps with no etcd to note that. It has no standby that could leave a shard behind. |

**Cost.** Such a volume is refused while the kin's host and one of its standby copies are both out of reach. The rest of its database is on that host.

**Covered later.** A reload that only renames a volume's `database` [joins two that already serve](joined-databases.md).

**Tests.** `OldShard.*`. `NewKin.WaitsForAHostThatMissedTheReload` now also keeps the kin's standby copy out of reach, which would end its wait.
`NewShard.*` once failed on a cut from before the reload that was still on its way, and now lets those pass. With the hello's check taken out, two phases of each still fail.
