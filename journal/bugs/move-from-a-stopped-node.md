# A move from a stopped node leaves its engine running (N89)

**Found by** the tester of clients, on dd823161.

**How it showed.** With a device mounted and its node stopped, `move --yes` exited 0 and the heir served. The old host's target and devices were still
there 30 s later, with no warning. No answered write was lost.

**Cause.** By reading: `move` releases only the databases of a node that serves, and the mapper hears only from its own node.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_database_that_is_moved_from_a_stopped_node_stops_there`, expected to fail.
