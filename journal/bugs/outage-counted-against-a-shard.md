# A shard was left behind 80 ms after the link returned

**How it showed.** `TwoImages.ALinkThatFailsInMidCycleLeavesNobodyBehind` failed once other work had shifted the simulator's timing.

**Causes.** The standby's leader had begun to wait for the shard just before the outage, and the whole outage counted towards that wait. So the first shards to reconnect made it due.
Besides, a source that only looked at a copy made that refuse its partner, which then called again after 1 s, and offered no cut for 0.5 s.

**Fix.** `Stragglers` forgets its waits when no shard has moved for 5 s and none is full. A copy that the source has only greeted refuses its partner briefly, so that calls again in 0.1 s.
The second change alone did not mend the test.
