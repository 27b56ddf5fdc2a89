# N303: many pleas made many leaders

**Found by** the review of the design, by reading, after [N201](storm-of-leaders.md) was thought fixed.

**How it showed.** On sixty crowded machines 17 nodes led within 7 s. In the simulator, ten of sixty nodes that were parted from their leader made four new leaders.

**Causes.**

- A node that was asked to lead took the key from whoever held it by then. If it lost the swap, it read the key and took it from the winner.
- A plea could oust a leader that was still taking its first calls, though silence could not.
- A new leader could resign after 1 s, when the nodes that had yet to call counted as blocking, and the handshakes widened every bound. Its bar was 4 ms, also where 4 ms had been usual under the last leader.

**Fix.** Pleas and silence now have one condition: they count only against the leader that they were about, once it has had its time to settle.
A leader does not judge its reach during 0.1 s for each node, and its bar is at least twice its own bound on the last leader's clock.

**Cost.** In a site of sixty, a node that cannot reach a new leader gets another after about 30 s, not 4. Its cuts take a detour meanwhile. Sites of up to 16 nodes are as they were.

**Tests.** `LargeSite.ManyNodesThatCannotReachTheLeaderMakeOneNewOne`, `.ANewLeaderThatSomeAreSlowToReachIsGivenTime` and the two `SlowNetwork.ALeader…` failed without it.
