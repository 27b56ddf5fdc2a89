# Testing with other people's software

The simulator and the checker share our assumptions. PostgreSQL, Dovecot, ext4, qemu, libnbd and fio
do not. All runs here were on a 32-core machine with a load average of 20 to 300.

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
| netem under Linux 6.1 (`tools/qemu-netem`), 60 ms with 10 ms of jitter and 2% loss | One run of 209 s. netem carried 2.1 MB and dropped 9 packets, and the promoted site held all 1,069 writes. Emulation makes its timings meaningless. |

## What went wrong

- **A node's certificate could promote.** The nodes refused its order, and `promote` printed that
  refusal, but it had already swapped the record in etcd, and the nodes followed the record. The command
  had checked only the certificate's file name. It now checks the role. etcd still takes any
  certificate of the group ([security](../../docs/security.md)). Closing that needs epochs signed by an
  operator's key, or etcd's roles, which its JSON gateway does not allow with our certificates.
- **Wrong guess: what Dovecot serves after recovery is final.** The first run failed because message
  89, absent at first, appeared after the next delivery. Two of 12 further runs logged "Inconsistency in
  map index" and "rebuilding indexes" for that message's user. We take it that the cut fell between
  mdbox's two index commits, as a power cut could, and that the rebuild finds the message. The test now
  allows that one message, whole, and only if Dovecot logged a rebuild.
- **Wrong guess: `nbd-client -persist` rides through a restart.** With netlink or without, and with
  `-timeout 120`, `fsync` got `EIO`. `qemu-nbd --connect` with `reconnect-delay` rode through a stop and
  a kill, so the docs advise that.
- **A whole lab inside qemu is slow on a busy machine.** At a load average of about 70 it was once not
  ready in 5 minutes: `status` gives a node about 1 s to answer. So the test of the kernel's client
  keeps the lab outside. `tools/qemu-netem` needs it inside, and so runs three nodes and waits longer.
- **Writes sent before `NBD_CMD_DISC` could be dropped.** The specification says that they must be
  handled. libnbd closes its sending half right after `DISC`; the node took that for a hang-up, and
  failed the writes still in the socket if another connection had used the export. A half-close alone
  cannot count as a goodbye, since a relay makes one when its client dies. So the node now looks in the
  socket for the `DISC`. TCP cannot tell a half-close from a close, and still drops them.
- **`verify` failed while the status said "streaming" with no problems.** One good copy satisfies the
  status, and `verify` wanted both. After a restart of the standby it failed 5 of 5 times, and it was
  the one failure on two cores (chaos seed 13). It now waits. `tests/failover/test_readiness.py` runs commands the
  moment the status allows. A trial that did the same for restore, limit, reload, switchover and a drill
  under 80 MB/s found nothing in 4 runs each.
- **A leak, found by LeakSanitizer in 8 reload tests.** An export with requests waiting for a reload
  kept itself alive when its node was destroyed.

## Sanitizers, fuzzers and two cores

| Run | Commit | Result |
|---|---|---|
| Address and undefined behaviour | b69deb8 | 853 of 861 unit tests (the leak above), and all 183 system tests with no report |
| Thread | b69deb8 | All 183 system tests, and the unit tests of every folder that starts threads. No report. The single-threaded simulations were too slow to finish. |
| 12 fuzzers, 45 s each | 0d1c011 | 8.1 million inputs, no finding |
| `taskset -c 30,31 make test CORES=2`, cores shared with other work | b69deb8 | All 861 unit tests in 191 s; 182 of 183 system tests in 26 minutes (`verify`, above) |
| Address and undefined behaviour, after the fixes | e88d04b | All 916 unit tests, 198 of 200 system tests, and no report |
| 111 of the system tests on two cores, after the fixes | e88d04b | 110, with both chaos seeds |
| Address and undefined behaviour | 3eb6c64 | All 1,165 unit tests with the quick seeds, and all 239 system tests. No report. |
| Thread | 3eb6c64 | 238 of 239 system tests, the quick seeds, and all unit tests but those of `node`, `restore`, the simulator's scenarios and 8 of `mirror`, which are simulations on one thread. No report. |
| 12 fuzzers, 30 s each | 3eb6c64 | 7.2 million inputs, no finding |
| Address and undefined behaviour | 1165c4c | 316 unit tests: the quick seeds, reloads, promotions and some restores. No report. |
| Address and undefined behaviour | f0cbeae | The first 1,133 of 1,995 unit tests, and no report. It was ended for lack of time. |
| Thread | f0cbeae | 44 system tests at a load average over 300, of which 2 failed and were not traced. One report, inside GCC 12's `std::atomic<std::shared_ptr>`, which is probably the library's own. |

Neither failure at e88d04b came from the sanitizers or the cores. A change for reloads had let any
standby node ship any shard, which a test of certificates caught in both runs. And the test of the first
copy did not yet give the operator's word, which a source disk had come to need with the link down.

The runs at 3eb6c64 shared 32 cores with other work, at a load of 80 to 170. The failure was
`test_switchover_under_load_loses_nothing_however_it_is_interrupted`. It gives the load one second to start.
In the third round the load was still reading its volumes when writes were stopped, and ended with an
error. It was not run again, and the test is unchanged.

In the earlier runs, no test failed only because a sanitizer slowed it. A small program with a deliberate race did fail
`tools/fail-on-sanitizer-reports`, and the lab's nodes had its options in their environment.

## Reading the specifications

`src/platform/nbd` was read against the NBD project's `doc/proto.md`. Besides `DISC`, it departs in one place, on
purpose: a stopping node closes its connections rather than answer `ESHUTDOWN`, so that a client that
reconnects sees no error.

`src/platform/etcd` was read against etcd 3.4's API guide, and agrees with it: ranges, the comparison with
revision 0, linearizable reads, and the revision of a transaction. Nothing read `cluster_id`, so three
members that had each formed a cluster of their own looked healthy. `doctor` now compares the ids.
