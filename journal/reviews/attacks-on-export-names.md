# Attacks on export names and whole requests

A model that wrote none of these fixes read them at 51738209, and ran them on real processes, beside 0.2.1 where that could differ.
Each case ran once. [The decision](../decisions/who-may-write.md) says how the rules stand now.

## Found

| Fault | Cause |
|---|---|
| At the Unix socket, a late write arrived first, and then ended the successor that wrote the same block. The stale data stayed. 0.2.1 took both writes. Seen behind a proxy, and with a paused qemu. | An older connection's write bound a newer one, though a dead client's is always the older. |
| After a rollback, a move and back, or a new drill, the new plain name gave `EPERM`. | An exclusive connection to the ended name still held the volume. |
| A qemu that reconnected across the upgrade got `EINVAL` for 4 MiB, with a journal of 8 MiB. | qemu learns the limit only when it opens the export. |
| Over TCP with no proxy, a hung engine woke and overwrote what its successor had read. The successor got `EPERM`. 0.2.1 closed the hung one. | It is the same bytes as K33. Only `@exclusive` tells them apart. |
| With a journal of 1 MiB, nbdfuse and fio got `EINVAL` for 1 MiB. So did nbdcopy for a `--request-size` over the limit. | They do not heed the limit. The NBD specification recommends at least 1 MiB. |
| `nbdinfo` on an exclusive URI ended the engine's writes. So did a displaced qemu that reconnected after the node's restart. | As designed: the newest exclusive connection wins. `nbdinfo` reads. |
| A new plain connection got `EPERM` before the exclusive one's first request. | It begins displaced from the handshake on, which guards against a late first write. |

## Held

| Fix | Tried |
|---|---|
| Readers (K33, N85) | qemu on TCP wrote and zeroed over 12 connected readers, and was never closed. fio went on beside nbdcopy, qemu-img and nbdinfo. 0.2.1 failed both. A device's read ended no engine. |
| The plain name | fio with four jobs or threads, and with jobs that keep apart on TCP. Four writers through nbdfuse. |
| `@exclusive` (K26) | A paused qemu woke after its successor had read, on both sockets. qemu resent 128 writes after a kill. nbdfuse, nbdcopy, qemu-img and fio. Old connections could not write after a rollback, a move or a promotion. Stale and snapshot exports stayed read-only. |
| Whole requests (K25) | 32 MiB at offset 1 with the default journal and a local copy, and then two moves. qemu-img, qemu-io and nbdcopy with journals of 1 and 4 MiB. The longest writes with the link down. Unaligned zeroings of 3 MiB on a full disk. 16 MiB to a drill, and from a snapshot. |
| Devices (N151) | Read only, but for a client under the kernel's name: its connection ended when the site was fenced, with no error reply. |

## Replaced tests

They are as strict, with one exception. The simulator's oracle held an unaligned zeroing of up to 1 MiB whole, and now lets one over 128 KiB part in three.
A unit test and `test_whole_requests.py` keep cuts out of those.
