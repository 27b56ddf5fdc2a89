# W16: a node with replication off writes under its seal

**How it showed.** One source node was restarted with `replication.enabled = false`. The leader stood in for it, and the
standby committed a page without its log record, at a lag of 0.1 s.

**Cause.** A clean stop seals the shard in etcd, and the unreplicated start never unsealed it.

**Fix.** A shard that has a backlog folder, or is past epoch 1, stops and names the setting. Its seal stays true.

**Test.** `test_a_replicated_shard_does_not_serve_with_replication_off` in `tests/config/test_older_files.py`. It failed before.

**Not chosen.** Unsealing first. The node would still neither have its disk judged nor hear of a promotion.

**Cost.** Replication can be off only in a group that never had it on.

**An empty disk** with the setting off asked nobody. Now it asks etcd and the other nodes once, for up to 2 s, and a stored config counts as
proof. `test_an_empty_disk_does_not_serve_with_replication_off`.

**Silence** still passed for a first start. Now the node waits for etcd, which the documented first start runs, or for the file
`never-replicated`, which the lab makes. An emptied etcd or that file can be wrong, and nothing tells either from a real first start. So the
node goes on asking a node of each site every second. If one holds a config, it stops serving, and stores that config to refuse at later starts.
`test_an_empty_disk_with_replication_off_takes_no_silence_for_a_first_start` served without the fix.

**Cost.** A first start with replication off and no etcd needs that file.
