# Fresh seeds with moves (N68)

**Found by** a sweep `--with moves` from seed 93000001 on c4ae2163. It was stopped after about 17 minutes of processor time, which is roughly 300 seeds. Two failed. None had an old owner answer
after the new one, a committed cut that no disk holds, or an abort. The seeds that failed on 0.2.0 are still not traced.

| Seed | Failure | Cause |
|---|---|---|
| 93000053 | A request failed while its shard was handed over. | The simulator's, by the log. The volume was added while `move` waited, and refusals were expected only for those of the plan. `Ownership` now expects one for it too. |
| 93000075 | A cut has a content that the source never had. | Probably the simulator's, by the log and by reading. It passed over a withheld volume at the commit. After a rollback and `attach`, a status made it judge that cut by a history that begins later. |

Neither seed was run again with a changed simulator.
