# The manual was wrong, silent or at odds with itself (N54)

**Found by** the tester of operations, who followed the procedures, and by the reader who listed the promises.

**Cause.** Pages were written with their features, and a condition that one page gained did not reach the others.

**Fix.** Each place, with the product mended first where it was the one that was wrong.

| Place | Done |
|---|---|
| A new `data_dir`, other copies of the config, a dead host in an upgrade, a new host beside a moved shard | The steps now say so. |
| No way to rebuild a lost site | `failover.md` has one. `salvage` no longer only asks to start nodes that run. |
| The package's pages linked to a journal that it lacked | It ships the journal. |
| The upgrade started the mapper on hosts that never had it | `try-restart` |
| A new address for a running node; `attach` of half a rollback; `promote --at` and `rejoin --without-node` | Fixed in the product, as N66, K8, K59 and K38. |
| "Writes never wait for the link", against the wait after a restart | The README names that wait. What is avoidable of it is K37. |
| `cut_hold_limit` as the longest pause | The key's row links to the exception, which stays a bug, K58. |
| Which etcd stops the recovery point | Either, on every page. It stays a bug, K51. |
| `ENOSPC` on a full disk | Writes wait. |
| A handover after 15 s, with no condition | It needs local copies and the link. `move` waits for a backlog, and a handover does not. |
| `--yes` for all that discards | `snapshot delete` is named as the exception. Demanding it would break scripts that follow 0.2.0's manual. |
| A flood costs one database its points | A full disk still drops any database's oldest snapshots. |
| `ca.crt` as a secret, NTP, the folders' modes | Each says exactly what holds. |
| Promises that a known issue breaks: P2, P4, the first problem as the lag's cause | The promises stay. Each breach has its own row. |

**Tests.** `test_the_manual_links_only_to_what_it_ships`, and `test_procedures.py` for the steps.
