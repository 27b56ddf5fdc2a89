# Changed blocks, and backups made of them

**Problem.** A nightly backup of a drill read every byte: 14 TiB a host, whatever had changed.

## Where the list comes from

| Option | Verdict |
|---|---|
| Compare the checksum trees of two snapshots | No gap can fool it. But the earlier one must keep 8 bytes a block, 28 GiB a host, and a crafted collision hides a change. Not built. |
| An observer of the applier, with files of its own | Drafted, and dropped before it was compiled: a second log, with its own recovery, beside one that already has the answer. |
| **The keys of the undo log's indexes between the two snapshots** | Chosen. Durable, exact to 4 KiB, and takes no memory. `--keep-changes` frees the content and leaves the keys. |

A bitmap that misses a block loses data silently, so every doubt means *changed*: a copy that lacks the earlier snapshot, a volume
that is new or has grown, an index that cannot be read. Only an earlier snapshot that was deleted gives an error.

An export has one bitmap, and its name holds both snapshots' ids. Offering every earlier snapshot as a context of the plain export was
the first idea. But names are used again, and a client that reconnects would then get the list since another `monday`.

## The backup

qemu has no command that copies just the dirty extents: its `x-dirty-bitmap` shows them as holes, which `convert` skips. So the script
makes a qcow2 overlay on the export, reads the extents that `nbdinfo` lists through it with copy-on-read, and rebases it on the last backup.
Copy-on-read takes whole clusters, so they are 4 KiB, and larger only above 8 TiB, where qcow2's tables demand it. At the default of
64 KiB, one changed block would read sixteen.

`tests/recovery/test_backup.py` scatters 200 writes and trims a night: the increment holds exactly those blocks, so it reads 1.0 times what changed.
`qemu-io` has one read in flight for each volume. That has not been timed on a slow disk.

The first version exited 0 when the snapshot had left a database out, and called that backup full. Whoever then removed the older
folders lost that database's last backup.

## Limits

- Lists are of one site. The first backup from the other is full.
