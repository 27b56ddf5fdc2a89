# A second drill starts beside one that was written to

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** With one standby node cut off, `drill start` exited 0 and ended the running drill's other shards. Two drills then ran.

**Cause.** `SiteDrill::begin` ignores the copies that do not answer.

**Fix.** `drill start` refuses while a silent node has a part of a drill, and `drill stop` then needs `--yes`. The other shards' parts show that there is one. As a whole drill
may be on one node, the command also tells each shard's other copy when it starts one.

**Rejected.** Refusing whenever a copy is silent: a drill must work with a node down.

**Cost.** After a node dies with a drill, the next needs `drill stop --yes` first.

**That note was only in memory** (N82), and a copy that was away never got it. It is now a file, and the copy that runs the drill tells one that missed the command.
If the two have not met since, or that file could not be stored, a second drill still starts. It ends nothing of the first.
`NoSecondDrillStartsOnACopyThatNeverMetTheFirst` shows that. Only etcd could tell such a copy, and a drill must work without etcd.
A tester of this fix found that the file outlasted its drill, and barred a later one. So a copy that reads it asks the other, and drops it if that has no drill.

**Tests.** `LastingDrill.NoOtherStartsWhileItsNodeIsSilent`, `SilentDrill.*`, `test_a_drill_on_a_node_that_is_cut_off_is_given_up_only_with_yes`, `test_no_second_drill_starts_after_the_other_copy_restarts`.
