# G4: an upgrade stopped replication, and status blamed the network

**How it showed.** With one source node left on the older release, nothing committed. The first problem said that its network or processor was slow.
The manual's way, one node at a time, would have stopped the recovery point for over an hour at 80 nodes.

**Cause.** No node said what it ran, and both releases call themselves 0.1.0. A node that is not understood looks like one that is silent.

**Fix.** Each node reports its version; none means 0.1.0. Unlike versions are always a problem. They replace the causes of a stall that are
only guessed from silence, but not a full disk, a dead node or a backlog. The manual installs everywhere first, and then restarts all nodes together.
The package has the changelog.

**Not chosen.** Speaking the older protocols: that code would serve only a few seconds of each upgrade.

**Tests.** `test_a_group_that_restarts_together_keeps_its_recovery_point`, `test_status_blames_a_stall_on_unlike_versions`.
