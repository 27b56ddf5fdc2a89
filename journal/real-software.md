# Testing with other people's software

The simulator and the checker share our assumptions. PostgreSQL, Dovecot, ext4, qemu, libnbd and fio
do not. All runs here were on a 32-core machine with a load average of 20 to 100.

## Crashing an engine's machine

An engine on nbdfuse, a loop device and ext4 is awkward to take down once its node is dead: nbdfuse
aborts and leaves its mount, and the postmaster outlives its disks. So each engine gets mount and
process namespaces of its own (`tests/engines/machine.py`). One SIGKILL ends every process, and the
kernel drops the mounts and loop devices. No teardown order is left to get wrong.

## What was seen

| Test | Result |
|---|---|
| Rolling disaster, `DISASTERS=20` | All 20 passed the checker, with 1,458 to 1,938 lag samples each from both sites, none understated. Each lost 8.1 to 8.3 s of writes, of which 8 s were the outage. All 20 passed again once the target kept two copies. |
| A half-received cycle | In that run, seed 17 left the four shards waiting for cuts 139, 138, 139 and 138. One in 20 is luck, so another test sends one 15 MiB write over 1 MB/s, cuts the link once the west has journaled over 1 MiB of it, and finds none of it after promotion. |
| PostgreSQL | Recovers, passes the page-LSN check and pg_amcheck, and takes new writes. The same data with an earlier WAL fails both checks, **and PostgreSQL starts on it all the same**. |
| Dovecot, 12 runs | 122 accepted, 87 to 89 of them before the recovery point, 88 to 90 served, all whole. |
| Linux 6.1's nbd driver with ext4 (`tools/qemu-nbd-client`) | Of four ways to attach, only `qemu-nbd` rode through restarts. All 124 synced files of the four were on the promoted site, and e2fsck found nothing. |

## What went wrong

- **A node's certificate could promote.** The nodes refused its order, and `promote` printed that
  refusal, but it had already swapped the record in etcd, and the nodes followed the record. The command
  had checked only the certificate's file name. It now checks the role. etcd still takes any
  certificate of the group ([security](../docs/security.md)). Closing that needs epochs signed by an
  operator's key, or etcd's roles, which its JSON gateway does not allow with our certificates.
- **Wrong guess: what Dovecot serves after recovery is final.** The first run failed because message
  89, absent at first, appeared after the next delivery. Two of 12 further runs logged "Inconsistency in
  map index" and "rebuilding indexes" for that message's user. We take it that the cut fell between
  mdbox's two index commits, as a power cut could, and that the rebuild finds the message. The test now
  allows that one message, whole, and only if Dovecot logged a rebuild.
- **Wrong guess: `nbd-client -persist` rides through a restart.** With netlink or without, and with
  `-timeout 120`, `fsync` got `EIO`. `qemu-nbd --connect` with `reconnect-delay` rode through a stop and
  a kill, so the docs advise that.
- **A whole lab inside qemu is too slow on a busy machine.** Under `tools/qemu-kernel` it came up with
  netem on the link once, at a load average of about 30. At about 70 it was not ready in 5 minutes: `status`
  gives a node about 1 s to answer, and got no answer. So the test of the kernel's client keeps the lab
  outside and only the client inside.
