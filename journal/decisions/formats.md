# Shutting earlier releases out

**Problem.** [0.2.0 served disks that it did not understand](../bugs/earlier-release-opens-an-upgraded-disk.md), its `limit` did nothing and exited 0,
and nodes took unsigned epochs so that 0.1.0's `promote` would still fence them. No program should act on state that it does not understand.
Nodes must still be upgradable one at a time.

| Door | Option | Why, or why not |
|---|---|---|
| The store | Raise the version at the next save | The journal or the history could change first. |
| | **Save format 4 as the store is opened** | Chosen. It costs two syncs, once. |
| The record | Write format 2 from the first upgraded leader on | Earlier nodes could not follow that leader, so a site would stall in mid-upgrade. |
| | **Raise it once every node of the site has said that it reads it** | Chosen. The format only rises, like the rest of the record. An earlier node with an empty disk then cannot join. |
| Commands | Rely on the record's format | One dead node keeps it at 1, and `promote --without-etcd` does not read it. |
| | Check each order of each service | There are a dozen services, and a plan that only reads can mislead too. |
| | **Refuse an operator's channel whose hello lacks the store format** | Chosen. Earlier `status` is refused too, with the reason. |
| `limit` | **Keep `bandwidth-cap` in format 2** | That command talks only to etcd. In mid-upgrade, a leader of 0.2.0 cannot read the key and takes the config's cap. |
| Channels between nodes | Raise their version | No node-by-node upgrade. |

What earlier releases did not note is doubted, once, and only for their data: [withheld databases](../bugs/promoted-half-rollback-of-0.2.0.md),
[removed volumes](../bugs/point-lacks-a-removed-volume.md) and [stores with no id](../bugs/shard-of-another-group-is-promoted.md).
