# Attacks on full disks and upgrades

By someone who wrote none of the fixes, on real processes and a busy machine. Each attack ran once, unless it says otherwise. None lost a write or got a wrong answer.

## A full standby with a named snapshot

The standby had 97 MiB free beside 128 MiB of volumes, and journals of 8 MiB.

| Attack | Outcome |
|---|---|
| Overwrite everything twice, and kill both standby nodes | The snapshot kept every byte. No write took over 0.2 s. |
| Promote after an overwrite, a zeroing of everything, or a backlog; and with 8 shards on a larger disk | It took 0.3 to 2.3 s, and the snapshot was whole. Later writes waited up to 1.2 s, and in three of the four ended it on one copy. |
| Delete the snapshot, with room for the backlog | Replication went on in 10 s, and the promoted image was right. |
| The same, with a backlog larger than the free space (twice) | **It stayed stalled,** and asked for more space. So does a backlog of that size with no snapshot, but here the wait had made it. |
| Switch over under load, when `status` already says that replication waits (twice) | **Writes stopped for 20 s,** and it failed without naming the disk. It looks only at the state, which is `streaming` until a journal is full. |
| Switch over with little to send, onto disks that another program has filled | It succeeded, **with no warning.** |
| Promote onto such disks | The snapshot ended **on both copies,** on the first before any client had connected. Writes still waited until space was freed. |
| Roll back to the snapshot whose old content has filled the disk | Refused for lack of room, with nothing changed. `status` advises deleting that snapshot. |

The changes for N145, N148 and K23 were only read, and N150's journal entry. N146 was not looked at.

## Upgrades and new shards

| Attack | Outcome |
|---|---|
| Upgrade from 0.2.1 under load: all nodes at once, or one by one from either site | Every acknowledged write was in the promoted image. The source served, and the standby had caught up, 2 to 7 s after each restart. |
| 15 commands of 0.2.0 and of 0.2.1 against upgraded nodes | Twelve exit 1. `status` prints the refusal and exits 0, and 0.2.0's `exports` exits 0 too. `verify` showed no progress for 20 s, and was stopped. |
| Add a shard to a database, with another host or its own lost before, or its own after; then promote | The database was whole. While its host was away, the new volume took no write. |
| The same with the standby down, and two hosts then lost | The database was withheld. |
| Roll back over disputed blocks | Refused, with nothing changed. Once they were settled, it gave the snapshot's content. |

## Second reading

The changes to `MarkWatch`, `RollbackWatch` and `check_salvage` leave the oracle at least as strict. Two callers of `check_salvage` still go by whether a rollback began, and not by what the site says.
The tests that changed with the formats, the seeds and the receipts are as strict as before, but for these.

- `Confirmation.AStandbyGivesItsWordWithoutEtcdOrWithoutANode` no longer loses a node straight after an outage of etcd. The source may then wait for `confirm`.
- `TwoImages.AHostOnASlowNetworkIsPartOfACutEvery16Seconds` blocks the peers' receipts, so it no longer covers a slow host that gets them.
- The test of an old disk after an outage of all witnesses has two nodes. It does not cover a site's only node, which can lose its last 3 s.
- A simulated run in which everything has forgotten the last promotion ends without the check of recovery.
