# U1 and U5: `unmap` hung on a frozen node, and signals cost a device its connection

**How they showed.** `unmap --yes` never returned while the node was frozen under writes. On Linux 6.12, writers
that got signals caused "Double reply" and a reconnection.

**Cause.** Both begin with the driver waiting for room in its socket. It holds `tx_lock` then, which a disconnection needs.
And only in that wait does a signal interrupt it, after which a scheduler may give the rest of the request another tag.
Plain `unmap` also waited without a limit for a database that could not stop.

**Fix.** The socket's buffer is larger than all that the queue can hold, so the driver never waits. The scheduler is `none`.
Plain `unmap` reads from a device that it waits for, and gives up if that or its writes get no answer.

**Wrong guess.** That the queue holds 16 MiB. Linux 6.12 made requests of 1,280 KiB, which would be 160 MiB for each device
of a silent node, so their size is now set. `SO_SNDTIMEO` was not chosen: it would end a connection whenever the journal is full.

**Test.** `test_a_host_with_a_node_that_is_late_or_frozen_runs_unmaps_and_goes_off`.
