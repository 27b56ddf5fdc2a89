# R4h: the source did not call a new or returning shard unprotected

**How it showed.** The manual stated it as a limit, and the simulator's oracle excused it.

**Cause.** A shard heard that it was no member only over its own stream. Until it had one, the other shards' lag spoke for it.

**Fix.** An ack lists the members when they change, and the latest list speaks for every shard. The oracle's excuse is gone.

**Test.** `SourceStatus.CallsANewShardUnprotected…`, which failed with the fix taken out.

**Cost.** 8 bytes for each shard, in a channel's first ack and in each source shard's status. An older standby sends no list.
