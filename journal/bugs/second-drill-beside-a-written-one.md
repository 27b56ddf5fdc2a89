# A second drill starts beside one that was written to

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** With one standby node cut off, `drill start` exited 0 and ended the running drill's other shards. Two drills then ran.

**Cause.** `SiteDrill::begin` ignores the copies that do not answer.

**Fix.** `drill start` refuses while a silent node has a part of a drill, and `drill stop` then needs `--yes`. The other shards' parts show that there is one. As a whole drill
may be on one node, the command also tells each shard's other copy when it starts one.

**Rejected.** Refusing whenever a copy is silent: a drill must work with a node down.

**Cost.** After a node dies with a drill, the next needs `drill stop --yes` first.

**That note was only in memory** (N82), and a copy that was away never got it. It is now a file, and the copy that runs the drill tells one that missed the command.
A tester of this fix found that the file outlasted its drill, and barred a later one. So a copy that reads it asks the other, and drops it if that has no drill.

**Two copies that had not met since** still ran two drills. So a drill that starts beside a silent copy lists its nodes in etcd's key `drill`. While a copy is silent, `drill start` reads that key.
It needs `--yes` if etcd is silent too, or has had a [break](../decisions/etcd-continuity.md) since which some node has not been heard. With every copy answering, a drill needs no etcd.

**Tests.** `LastingDrill.NoOtherStartsWhileItsNodeIsSilent`, `SilentDrill.*`, `test_a_drill_on_a_node_that_is_cut_off_is_given_up_only_with_yes`, `test_no_second_drill_starts_after_the_other_copy_restarts`.
