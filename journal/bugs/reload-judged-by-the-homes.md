# A reload stranded a shard, or gave things up unasked (N37, N42, N48, N66)

**Found by** the testers of handovers and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A host that served another's shard was removed, and the shard had no owner. | Only the owner checked, and it must be stopped to be removed. | Every source node checks, and names `move --home`. |
| A removed shard's name was given to another host, which passed for a lost disk. | etcd and the standby hold the old shard's writes against it for the rest of the epoch. | The new owner refuses, unless it is the disk that served. |
| With local copies and no link, a new shard did not serve. | Its local copy held nothing, and so did not vouch for the owner. | For a disk that is cleared blank, it is enough that this copy knows no other owner. |
| A new volume's file was on a node with no copy of its shard, so it was served blank. | Only nodes with a copy looked at the path. | The reload is refused. |
| A file without `source_copies` ended every local copy. | It was listed as a change. | It is a removal, so it needs `--yes`. |
| A running node got a new address, and nobody could reach it. | The command calls the new address, so it took the node for stopped. | A node that hears from it asks for `--yes`. |

**Rejected.** Refusing the new address outright: a new host may already run there, and wait for this reload.

**Left.** A removed shard's name is not refused if its new owner is not running.

**Tests.** `tests/config/test_reload_guards.py`.
