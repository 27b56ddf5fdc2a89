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

## A database on two shards of one host (N151)

**Found** by reading. When one shard stopped serving, the node failed that device's requests at once. The other shard's device worked until the engine had stopped, which is just the case above.

**Fix.** The node gives a device no error from a closed export. It ends the connection, so the kernel waits, and reports the device as broken. The mapper stops the target,
and releases that device. If it is still in use after 5 s, the mapper removes all the database's devices, the sound ones first. With all its devices ended, it does so at once.

| Not chosen | Why |
|---|---|
| Waiting until the target has stopped, however long | An engine or an `umount` that waits for the dead device never stops. systemd gives up only after minutes, with the mount still there. |
| Always removing all devices at once | An engine that does not use the lost volume would crash where it can stop cleanly. |
| Holding the failed replies in the node | A connection at its memory limit is not read, so its close would go unnoticed. |

**Cost.** Up to 5 s before such a database restarts. While the mapper is down, a fenced device waits where it gave errors.

**Tests.** `test_a_database_on_two_shards_changes_neither_after_an_error`, `DeskOfEast.ADeviceGetsNoErrorFromAClosedExport…` and `Mapping.AnEngineThatCannotStopLosesItsSoundDevicesFirst`.

**Left.** A block that no copy can repair reads as an error while the other devices work. The setting covers that.
