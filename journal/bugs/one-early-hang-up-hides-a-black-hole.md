# One shard's early hang-up hid a link that drops large packets

**How it showed.** `SourceStatus.NeverTakesALinkThatDropsLargeBatchesForABacklog` failed: from 7 to 11 s, `status` called such a link a backlog.

**Cause.** One shard's channel ended after 3.1 s, and the other two after 6.1 s. The first found no link for just over 3 s, took that for an outage, and began its count anew. `status` goes by the least count.

**Fix.** An outage now takes 4 s, which is more than the two can be apart.
