# A dead host's backlog ignores the cap (N77)

**Found by** the tester of the core, on dd823161.

**How it showed.** With a cap of 2 MB/s, a host with a backlog of 200 MiB was killed. The link then carried up to 140 MB/s. Nothing was lost.

**Cause.** By reading: `mirror::Courier::pump` has no `pace::Allowance`.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_dead_hosts_backlog_keeps_to_the_cap`, expected to fail.
