# N164: slow commits fell ever further behind the cuts

**Showed** with a cut every 2 ms, and syncs of 100 ms in the standby's etcd. The lag grew without bound under a light load.

**Cause.** An offer listed the oldest 64 cuts of a shard, so a commit could pass no more. Any commit that took over 64 periods lost ground.

**Fix.** An offer, and a copy's status, add some later cuts: the newest 32, and then ever rounder numbers. All shards pick by the same rule, so their lists meet
near the slowest shard's newest cut. That is at most 160 more entries for 8,192 cuts, and none while commits keep up.

**Rejected.** Listing all costs 200 KB for each shard in each report. Thinning the one list would let the floor rise past cuts that a shard holds and does not
list, so the later cuts have a field of their own. An older leader ignores it.

**Tests.** `SlowCommits.TakeTheNewestCutThatAllHold`, and `LaterCuts.*`.
