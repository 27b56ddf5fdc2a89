# S10: a shard that stopped in a burst kept the whole link

**Found by** the review of replication, with a disk that failed in a burst. A healthy host then shipped nothing for 50 s.

**Cause.** The pacer kept a shard's last demand until its node's channel closed. It stayed the oldest, and took the window.
A shard whose reads hang goes on reporting such a demand, with the same result.

**Fix.** A node reports when a shard goes, and the pacer drops the shards that a report lacks. A shard that has had a
share for 3 s and delivered nothing counts as idle until it delivers. An idle share admits a batch, so it can return.

**Tests.** `Pacing.AShardThatStops…` and `Pacing.AShardThatHangs…`. Without the fix the others got 8% and 0% of the link.

**Cost.** None seen.
