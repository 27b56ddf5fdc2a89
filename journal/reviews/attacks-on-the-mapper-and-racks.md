# Attacks on the mapper, the switchover and racks

The code was read line by line, and commit 2fd3691 tried on real processes, by someone who had not written it. Devices were those of
Linux 6.1 with systemd, in qemu. Each attack ran once, unless it says otherwise. Bold is a fault of that commit.

## The switchover and the mapper

| Attack | Outcome |
|---|---|
| The command is killed while the databases stop | They start again |
| It is frozen then | The node gives up on it, and they run again 11 s later. Once woken, it refuses. |
| The mapper is killed then, and the command too | The next mapper starts them |
| A file system was unmounted lazily, and a file is still open | Refused, with the device's name. The targets start again. |
| No mapper runs, and a device is mounted | Refused, with the devices' names. Nothing is stopped on that host. |
| The mapper of 493d7fa runs beside the new node, and a device is mounted | **The device is taken, a file in its cache is lost, and the command reports no loss** |
| `--cancel` while the databases stop | No promotion, and they start again |
| `--cancel` while the run waits for a backlog | No promotion. **But the run waits on, and begins to stop the databases before it notices.** |
| The new site's etcd is down | Refused in 2 s, and the source serves on |
| The old site's etcd is down | It ends in 32 s, and says that the old site is not promotable yet |
| A source node is frozen | Refused in 10 s, with its name |
| `systemctl isolate multi-user.target` | **`tidemark-devices.service` stops as at a shutdown: it unmounts, fights the mapper for 60 s, removes the devices, and fails.** The database's target stops, and a restart of the mapper does not start it. |

The protocol of `map` kept its version, so a node cannot tell a mapper that looks for a device's users from one that does not.
A run reads the key of cancellations again only after the engines have stopped.

## Racks

| Attack | Outcome |
|---|---|
| Racks are named while a shard's home at the standby is down, or while the node of a copy that would move is | Both refused |
| Racks are named and taken away twice under load, so that copies return to old folders. Then a standby node is wiped, and the site promoted. | Every write is there |
| Racks are named right after the source's leader is killed | Refused, with its name |
| A host is added while another is wiped, whose last write only its mirrors have | It is stood in for, and the write is there after a promotion |
| An unmirrored host returns with an old disk that only its peers can tell. A host was added to the other rack meanwhile. Twice. | It stops, as it first asks the peers of the config on its disk |
| The same, with those peers down for its first 10 s | **It serves the old data, also after a restart.** With no host added, it stops. |

Without racks, one new node replaces at most one of a node's two peers. With them it shifts the places inside a rack, and can replace both.
In a model of `neighbours_of` with 60 hosts in 6 racks, that hit 18 hosts for a name that sorts second in its rack, and none for one that sorts last.
The reload guarded the peers of a host that is away only if a node that it already had changed its rack.

By reading, nodes with one config cannot differ on who holds a copy: the order rests only on names, and a host's own file does not give its rack.

## Not tried

Linux 6.12, a growth, a real shutdown, and sectors of 4 KiB: that code was only read. Nor a switchover with a node of an earlier release, or racks at a promoted site.

## What was done about the finds

| Find | Fix | Test |
|---|---|---|
| An earlier release's mapper takes a mounted disk | A mapper says that it looks for users, and only such a one is told to release | `DeskOfEast.AMapperThatWouldTakeADeviceInUse…` |
| A cancelled switchover waits on | It looks for a cancellation in each round of the wait | `StalledSwitchover.IsCancelledWhileItWaitsForABacklog…` |
| `systemctl isolate` unmaps a live host | `IgnoreOnIsolate=yes` in the three units | None, and not tried |
| A new host replaces both peers of one that is away | Refused, whatever the change | `Racks.NewNodesDoNotTakeThePlace…` |
