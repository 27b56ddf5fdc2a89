# N213: a restore took over a minute, in two waits for writes that could not come

**How it showed.** Seeds 9300069 and 9300141 of cfa9821b `--with rollback` ended with "the operator is stuck".
The first one's last status said "the standby is storing the list of volumes". That was a false lead: the restore had ended 2 s before, and the shard was calling again.

**Cause.** Both are K45. A lost shard was sealed, and its stand-in was stuck: a neighbour had lost the tail, or etcd had gone back and the seal needed `confirm`.
`restore` waited 30 s for the cut that holds the seal, and then said "add --yes". The run with `--yes` waited 30 s again. A `rollback` that
had begun before the loss took another 24 or 31 s to end, and the simulator allows 90 s for all.

**Fix.** A run without `--yes` gives nothing up, so its wait protects nothing. If the leader says that nobody can stand in for the shard, that run shows its plan after 5 s without progress.
The operator also reads 25 s sooner that `confirm` would keep the writes. Both seeds pass with this alone.

**Not done.** A shorter wait with `--yes`. A neighbour that restarts has the same status as one that is gone, and its return saves answered writes. That part of K45 stays.

**Tests.** `StuckTail.IsToldSoonByARunThatCanLoseNothing`, and `StuckTail.IsAwaitedByARunThatMayGiveItUp` for the other half.
