# Attacks on the restore of backups, grafts among trims, and compared clocks

A model that wrote none of these fixes read them at 11b3b9d9, and ran them on real processes. Each case ran once unless a count is given.

## Found

| Fault | Cause |
|---|---|
| `restore-backup` exited 0 and wrote nothing on a node of 0.2.1. With one host upgraded, a split database served a mix. | The protocol kept its version, and the old node answers an unknown order with success. |
| A file that had lost its last 60 KiB was restored with zeroes there. | `qemu-img check` accepts a last cluster that is only partly there. |
| Files that were swapped between volumes, or taken from another night, were restored as a mix. | Nothing ties a file to its folder. |
| Four standby nodes that started one by one in an outage noted freezes that never were. The lag was unknown in four rounds of four. | Each peer's question had its own time, so a new peer's first span began just after the known peer's last. |
| By reading, a freeze between a node's start and its first comparison is never noted. | No earlier reading exists. |
| A site of one node, with a round trip of 600 ms and no etcd, showed no lag. | A status waits 0.4 s for a clock. |
| A sound backup in a folder whose name is not UTF-8 was called damaged. | The chain's names come from qemu's JSON. |

## Held

| Fix | Tried |
|---|---|
| A half restored backup | `rollback`, `attach`, `snapshot`, `switchover`, `move` and a drill's exports refuse it, and no heir takes it. A wiped host and `restore` withhold it, also in a promoted site. A second run ends it, and so does `restore` with a rollback. |
| Other restores | Killed and rival commands; `--without-standby`, also with the host then lost; an unreplicated group; the scripts of 0.2.0 and 0.2.1; `--database`; added and removed volumes; a stale config; odd folder names; sparse volumes of 1 TiB and 12 KiB; `--json`. |
| Grafts while staging drains | Two volumes of 512 GiB, with 29,000 trims among writes. A handover, then a kill or a power cut of the heir; moves there and back; a restore; a rollback; adopted files; a snapshot at the source. Every block that was ever written was right in both sites, and `verify` agreed in the three runs that used it. |
| The lag | Sites of one, two and four nodes, with etcd or the link down, a peer paused or dead, restarts, and a rolling upgrade from 0.2.1. No clock was frozen: that needs a preloaded library. |
| A woken host | It answered 404 in four runs of four. |
| The row `machines`, and the README's lab | Right with and without local copies, and with a host, the link or an etcd member down. |

A restore of 1 GiB took 10.0, 9.1 and 9.4 s. `qemu-img convert` into the exports took 8.1, 7.3 and 8.8 s, in turn with it.
That was one unmirrored shard on four cores of a busy machine, with ext4 in memory.

## Changed tests

- `test_move.py` lost its own disk, and gets the same kind from the harness. Nothing is weaker.
- `Lab.start_load` now waits for the load to connect. No assertion changed. But on a slow machine that wait could outlast the 3 s of load in
  `test_replication_and_promotion_go_on_without_one_node`, which does not check that its fault falls within the load.
