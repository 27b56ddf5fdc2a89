# Which config a cut belongs to

**Problem.** A config says which volumes make a database, and cuts were judged by whichever config a node had. That
[shipped a database without its new shard](../bugs/cuts-outrun-a-new-shard.md), [gave up on a parted one](../bugs/parted-database-gains-a-volume.md),
and [put a backlog's points into later databases](../bugs/point-lacks-a-removed-volume.md).

Only the chosen options were built.

| Question | Option | Why, or why not |
|---|---|---|
| What did a cut have? | Every cut, point and parting stores the config's version | Hosts take a config at different times, so a cut has no single one. Earlier configs would have to be kept too. |
| | **The config stores, for each volume, the cuts between which it was in which database** | Chosen. It was there already, with the last commit at both ends. A stay now ends at the source's newest cut. It still begins at the last commit, as a source that restarts may give uncommitted numbers again. The standby's leader marks a parting's later volumes by it. |
| | Keep a parting whatever its database gains | A volume that may have had content then, on a shard that does not keep the cut, makes it an image that no disk has. The leader drops such a parting. |
| | Leave later volumes out of a parting | A restore would take them from another cut. |
| Who may ship for an owner? | The owner writes its version into `mirrors/SHARD` | Every reload would rewrite every key, amid the changes of state that those keys decide. |
| | The owner goes alone until the standby has its new hello | Its loss in an outage of the link would stall the whole image. |
| | The new shard waits for the standby, or for every node that could lead | With the link down and any host away, its database would be refused. |
| | The leader reads `config` after the seal | Any config that it cannot take would bar every stand-in. |
| | **The new shard writes `needed-config/SHARD` for its kin** | Chosen. Only such a reload writes. A stand-in begins one read of etcd later. |

A hello first named shards, which missed [a volume that joins an old shard](../bugs/cuts-outrun-a-new-shard.md#a-volume-that-joins-an-old-shard-n177).
