# A dead link took 3 s of writes, which were all sent again

**Found by** a whole run of the system tests: `test_resync_keeps_its_progress_while_the_link_flaps[0B-0B]` shipped 1.56 times what was
written, against a limit of 1.5. The fix of H6 had brought it about.

**Cause.** A channel to the standby now outlasts a stall of 3 s, not 1.5 s. A shard with no backlog has no window, so it fed the dead
channel all that time. The ratio had risen from 0.98 to 1.11 (three runs) to 1.26 to 1.31 (five). Receipts were suspected first, but
the programs from before them gave 1.30 too.

**Fix.** A shard starts no batch while one has waited over 1 s for its receipt. The ratio is now 0.94 to 1.01 (three runs).

**Test.** `DeadLink.GetsNothingMoreOnceReceiptsHaveStopped` failed without the fix.

**Cost.** A link with a round trip of over 1 s is not kept full.
