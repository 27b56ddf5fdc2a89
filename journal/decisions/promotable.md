# What "promotable" must know

## The problem

The standby said promotable in four states in which `promote` failed: a full ext4 or XFS disk (making a
folder needs a block, which tmpfs in the old test did not), etcd killed by that disk, etcd's space alarm,
and expired certificates. Open connections and plain reads hide the last two.

## Space

| Option | Outcome |
|---|---|
| Make the promotion's files beforehand | Not built. Each new file of a source would have to be remembered there. |
| A reserve file alone | Not enough: the applier takes the freed space at once, and etcd still dies. |
| A floor in the applier alone | Not enough: staging, history and the backlog write too, and other programs fill disks. |
| A floor under every file, and a reserve | Chosen. |

The floor is in `os`, so no writer can forget it. It must not refuse an overwrite, or a full disk would
stop a journal that has its blocks. `SEEK_DATA` reports reserved blocks as holes, so below the floor the
file's extents are asked for. The first MiB of any file may dip below it, which is all that a promotion
needs. The reserve is cut to nothing and not removed, since XFS frees a removed file's blocks later.

The reserve was first part of the node, and so of the simulator. It proved nothing there, and only
shifted every seed. It now belongs to the process, and is tested on loop devices with both file systems.

## etcd and certificates

Watching the node's own calls would see a lost majority and the alarm, but never one dead member. So the
leader, and any node without one, asks each member for its status every second, on a thread of its own. A
fault must show twice, since an election takes 0.3 s. A node that is cut off blames a sound etcd, so the
most favourable account counts.

A node with an expired certificate cannot tell a new caller so. Only the nodes that watch the site over
open connections hear it, which is why the test reads the metric.
