# Block devices and targets

An operator's trial showed two gaps. The kernel's client gave `EIO` whenever its node restarted, so
every volume needed a `qemu-nbd` in front of it. And a promotion of 0.3 s left 800 attaches, 800
mounts and 400 starts to do by hand, on hosts that only the promotion had chosen.

## Who holds the devices

| Option | Verdict |
|---|---|
| The node calls netlink itself | Not built: it would need `CAP_SYS_ADMIN`, and the right to start units. |
| A command that maps and exits | Not built: someone must hand the driver a socket after each restart. |
| A root process beside the node | Chosen. The link under `/dev/tidemark`, the driver's `backend` label and [a note under `/run`](../bugs/mapper-starts-and-fills.md) say all that it knows, so it can be killed at any moment. |

It asks the node for a report five times a second, and acts on the difference. The driver can
announce a dead link, but that was left unused: Linux 6.1 accepts a new socket and drops it without
an error if it has not yet marked the old one dead, and a missed announcement would hang a device for
good. Only the node knows for sure whether the kernel is connected.

## What the driver needs

These come from `drivers/block/nbd.c` of Debian's 6.1.

- With `DEAD_CONN_TIMEOUT`, new requests wait for a connection. Those that the dead one held are sent
  again only when their timer fires, which takes 30 s by default.
- A short `NBD_ATTR_TIMEOUT` would shorten that, but also closes a live connection under any slow
  request, such as a write that waits for journal space. With that attribute at zero and
  `queue/io_timeout` at 1 s, the timer resends only what an earlier connection held. The cost is a line in
  the kernel's log for each second that a request waits.
- A device keeps its page cache across connections. A switchover there and back keeps an export's
  name and changes its content, so the kernel's name for it also holds the epoch.
- No flush is offered, since every answered write is durable. An `fsync` then costs one round trip less.

## Units

The first units had only the mounts ordered after the target, and the engine after the mounts.
systemd orders a target after whatever it wants, unless told the reverse, so that was a cycle and
nothing started. Mount units were not tried: they cannot be templates, and wait for udev.

## Figures

From `experiments/map/measure.py`: Debian's kernel under qemu's software emulation, on two emulated
cores of a 32-core machine with a load average of 25. Emulation makes every context switch dear, so the
ratios flatter the shorter path, and the times are far above a real host's.

The node ran in the guest, unreplicated, on tmpfs. fio did direct 4 KiB requests for 3 s, three times
each way in turn.

| Requests a second | `tidemark map` | `qemu-nbd --connect` |
|---|---|---|
| Write and `fsync`, depth 1 | 504, 562, 671 | 144, 147, 177 |
| Write, depth 16 | 3,588, 3,740, 3,474 | 1,148, 1,288, 1,593 |
| Read, depth 1 | 791, 675, 1,098 | 400, 686, 300 |

With the nodes outside the guest, and one database, `promote` returned after 0.09 to 0.11 s. The first
IMAP login worked 4.1, 4.8 and 4.4 s after it was begun. That covers mapping, two mounts with ext4's
recovery, and Dovecot's start, all emulated.

## Moving a database to another host

Not built. A shard is the unit of the journal, the stream, the mirrors and the standby's copies, and
a volume's id, checksums and history live in its shard's store. Moving one database means a copy
inside the source, and then a handover between two shards at one cut, in both sites and in each
past point. Moving a whole shard is nearer, since `restore` can rebuild one on a new host, but that
pulls it over the link, with the shard down meanwhile.

## Who may ship a shard

The source's leader stands in for a lost node, any node may lead, and the standby cannot read the
source's etcd. So the standby has no way to check a stand-in's right. It takes the list of volumes
only from the owner, and hears another node only after 200 ms of the owner's silence. That stops a
confused node, and not an intruder, who can stall the cuts and so silence every owner.

Waiting for the owner's channel to close would take 1.5 s for a paused node, and for ever for one that
has lost only its own site's network. A secret that the owner leaves with its neighbours would narrow
the trust to those, but a clean stop hands the shard over through etcd, which every node can write.
Neither was built.
