# W6: a cancelled or stalled switchover still promotes

**How it showed.** A switchover was suspended and cancelled, and woke while a second one drained: 8 of 8 MiB were in neither
site, and both said that nothing was lost. One that named the present source woke after a real switchover, and promoted.

**Cause.** The promotion tried again the swap that the cancellation had defeated, on a cut that had once been the last. A
run that had only to finish an epoch could begin any later one.

**Fix.** Each swap of a switchover is checked after the record was read. The key `switchover-cancelled` must not have
moved, and every shard must stand stopped at the journal end at which it was drained. A cancellation moves that key before
the record. A run begins only the epoch after the one that it stopped, and never rejoins a site that a plain promotion deposed.

**Tests.** `testing/simulator/tests/stalled_orders_test.cc`. All three failed with the two checks taken out.

**Later.** A cancellation that stalls itself is refused by [the nodes](stalled-orders.md).

**Cost.** Two reads of etcd and two rounds to the source, one read and both rounds while writes are stopped. A source node
that restarts or dies after the drain makes the run fail, where it used to finish. One new key in etcd.
