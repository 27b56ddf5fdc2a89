# After a rebuild, a mirror and a voter could share the owner's rack (N294)

**Found by** the tester of handovers, moves and healing, on real processes.

**How it showed.** A host was healed, a database was moved later, and then its rack was lost. Mail and the whole image stopped, and one run lost 8 answered writes. `status --check` had said OK.

**Cause.** A rebuild names the third voter, since the order of nodes may give one that is gone. That name stayed through every later move, and the named node was also the second mirror.

**Fix.**
- The named voter is no mirror while it shares the owner's rack.
- The leader replaces a voter as soon as a node that answers shares a rack with fewer copies. That is the order by which a lost voter is replaced, with the same two signatures.
  A `move` or `drain` that meets such an order goes on.
- Until then `status` reports `at-risk`. So it does while both copies of a shard are in one rack.

Dropping the name when a move ends needs no order, but mends neither a voter that was named while its better rack was down, nor a config that has kept the name. And 0.3.0 would work out another voter.

**What the fix uncovered.** The tester of the fixes lost one of four hosts in two racks, and once, on a crowded machine, three shards stayed unmirrored beside the dead host, which the order of nodes now gave. That did not repeat.
A simulated run showed one way to it: the dead host's substitute was dropped each time that the dead one was tried again, after 1 s, so one that needed longer never began. A node that has failed is now tried beside its substitute.

**Cost.** While a better rack stays away, the leader asks every node for its stock at each look. A group that has turned `rebuild_after` off since keeps its voter, and the warning says so.

**Tests.** `Healing.AShardOutlastsItsRackAfterARebuildAndAMove` and `Mirrors.ASubstituteThatIsSlowToBeginReplacesADeadNeighbour`.
