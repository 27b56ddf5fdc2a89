# PostgreSQL was damaged when its log's host lost power (N60)

**Found by** the tester of guards, on nbdfuse, with the log and the data on different hosts.

**How it showed.** Pages were ahead of the log, and `pg_amcheck` failed. No confirmed commit was missing.

**Cause.** It lies in PostgreSQL 15. nbdfuse fails the log's `fdatasync`, and PostgreSQL panics. With `restart_after_crash = on` it starts again, only logs that it cannot
sync the log, and replays it from the page cache. That cache holds records which no server ever answered. The pages that they change reach the data volume, which still works.

`experiments/postgresql/lost_log.py` shows it with and without Tidemark:

| The log's server | Pages ahead of the log, with `restart_after_crash = on` | With `off` |
|---|---|---|
| nbdkit, killed, behind nbdfuse | 5 of 6 runs | 0 of 3 |
| Tidemark, with a power cut, behind nbdfuse | 2 of 6 | 0 of 3 |
| Tidemark, with three power cuts, behind mapped devices (Linux 6.1) | No error reached PostgreSQL, and `pg_amcheck` passed (1 run) | Not run |

In each damaged run, PostgreSQL's own restart replayed further than the later recovery from the volumes could.

**Wrong turns.** Plain pgbench showed that longer replay, but no damage in 10 runs: the last pages never left PostgreSQL's buffers. A load of wide updates pushes them out.
nbdkit also needed a delay of 1 ms, so that writes were under way when it died.

**Fix.** Tidemark lost no answered write, and cannot know what a client has read from its own cache. Mapped devices wait, so the case does not arise in a node's crash.
When the mapper must take a device away, it now has systemd's stop job in place first. The manual names the setting.

**Left.** A database on two shards of one host gets errors from one that stops serving, up to a round of the mapper before its target is stopped. The setting covers that too.
