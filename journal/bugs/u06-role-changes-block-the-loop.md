# U6: changes of role block the loop (partly mended)

**Found by** reading 493d7fa. A node's other shards wait meanwhile, for ever on a hung disk.

**Mended.** A promotion deleted the old backlog and began the new one on the loop, and a rejoin's first commit deleted one. Both now run on a worker of the shard's disk
(`ShardDisk::run`). `LoopAndBacklog.NeitherAPromotionNorTheEndOfARejoinDeletesOneOnTheLoop` shows it.

## The rest of a change of role (K35)

**How it showed.** In the simulator, a promotion used files on the loop. On real processes, a standby with a hung disk fell silent at the freeze, and held `promote --at` for 20 s (N29).

| Cause | Fix |
|---|---|
| The history, the list of snapshots and the kept cuts were read on the loop, after the store had been opened off it. | `history/findings` reads them in the job that opens the store. |
| `Outbox` and `Remains` read the backlog. | `Copy::take_store_with` has it read on a worker, while the copy is between roles. A promotion reads it before it stores the epoch. |
| `mirror::TailKeeper` read its tails, a starting shard looked for `trust-this-disk`, and the history measured the free space. | Each is a job now. |
| `Reserve::release` cut and synced two files. | It is a job. The vote and the going back wait for it. |
| Destroying a sender, a spool or a keeper of tails waited for its running job. | Their workers are `env::LooseWorkers`, which leave that job to end by itself. The folder is touched again only after it. The history's and the mender's workers are halted with the store's. |

**Rejected.** A role that exists before its files are read: every order would have had to allow for it. Making all workers loose: most jobs use the object that began them.

**Cost.** One more job in each change to a role with a backlog.

**Tests.** `Loop.*` in the simulator, and `Worker.ALooseOneIsDestroyedWhileItsJobHangs`.

**Tests that had rested on their seed.** `DeposedSite.SaysThatAShardHasStopped` needs a stored config, and now waits for one: it had come to kill the node first.
`TailRecovery.TakesBackNoRecord…` mended the second tail, which may lack the last writes. It now mends one that reaches the seal.

**Left,** by reading. A reload that removes a shard still waits on the loop for the running jobs of its store. A copy that takes an adopted file looks for the operator's word there.
The orders of a snapshot, a rollback and a carry-back ask there for the free space, which ext4 and XFS know without the device.
