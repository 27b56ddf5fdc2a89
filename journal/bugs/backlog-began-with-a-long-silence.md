# A shard whose backlog began on a thin link was left behind

**Found by** `TwoImages.AShardWhoseBacklogDrainsIsWaitedFor`, when a change to the applier moved the simulator's events.

**How it showed.** After an outage the link took 100 KiB a second. The standby left a shard behind though its backlog was crossing.

**Cause.** A new channel began with a batch of 256 KiB, which took 3.1 s to arrive. The standby waits 3 s for the first sign of work. On 97ac73fe
the test passed only because the other shards came back a moment later.

**Fix.** A channel that has a backlog begins with 16 KiB, and doubles that with each batch.

**Test.** That test, unchanged.

**Cost.** Four more batches on such a channel.
