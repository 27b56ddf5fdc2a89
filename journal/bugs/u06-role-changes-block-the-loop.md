# U6: changes of role block the loop (partly mended)

**Found by** reading 493d7fa. A node's other shards wait meanwhile, for ever on a hung disk.

**Mended.** A promotion deleted the old backlog and began the new one on the loop, and a rejoin's first commit deleted one. Both now run on a worker of the shard's disk
(`ShardDisk::run`). `LoopAndBacklog.NeitherAPromotionNorTheEndOfARejoinDeletesOneOnTheLoop` shows it.

**Open.** `Outbox::open`, `Remains::open` and `mirror::Keeper` still read their files on the loop, and destroying a sender or a spool waits for its running job.
`LoopAndBacklog.DISABLED_NoChangeOfRoleUsesTheDiskOnTheLoop` shows the first kind. No fix was tried: each role would need a step in which it is opening.
