# A `move` beside a `reload` left a database down (N125)

**Found by** the tester of clients, over ten times on real processes, with no fault.

**How it showed.** A reload that adds a host or racks moves local copies. A `move` within 0.4 s of it gave the shard to a node that the standby, which had the new
config, refused. Nobody served for 16 s, or until `move --home` with `move_after = "never"`.

**Cause.** A reload is judged by where the shards are at its rehearsal, and nothing kept them there.

**Fix.** A node that has judged a reload which removes anything takes no order to move while that command runs. And a rehearsal refuses to take a copy from
a node to which the shard is being handed.

An owner first said so only until it had sealed, and the leader only once it had named the heir. A rehearsal in the 60 ms between passed. The owner now says so until it steps down.

**Not chosen.** Letting the standby admit a node that has had a copy: the heir would stay on the old config, with no copy of its own.

**Left.** By reading, a dead host's handover that falls due within that 0.4 s is not held back, and nor is a move just after such a reload was killed.
A reload that changes racks is refused while a host is known to be away. But if the host dies just as the config is accepted, its copy moves and nobody serves the shard:
`AHostThatDiesWithinAReloadThatMovesItsCopyIsHandedOver`. Holding the handover back would not help, as the new copy is empty. The old one would have to stay until the new one is current.

**Test.** `HandoverFaults.AnOrderAndAReloadThatMovesTheCopyExcludeEachOther`.

**Since [rosters](../decisions/rosters.md), a reload moves no copy.** That ended what was left of this. `src/cluster/node/tests/copy_move_test.cc` has its test.
