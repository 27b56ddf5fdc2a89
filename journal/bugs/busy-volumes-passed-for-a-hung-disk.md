# A disk that was only busy passed for one that hangs

**Found by** the tester of the data path, on 97ac73fe, 5 of 5 times.

**How it showed.** Sixteen scattered writes were kept in flight to a volume that takes 400 a second. The shard sealed itself every few
seconds, its writes stopped for up to 10 s, and once it was handed over. `status` said "its disk hangs", also of standby nodes.

**Cause.** A step of the applier was a whole batch of up to 16 MiB, which took that device 10 s. Progress showed only between steps, and
3 s without any counted as a hang.

**Fix.** A step now [ends after 0.3 s](../decisions/steps-end-in-time.md), and the next goes on with the same batch. Both watches count
all work that the applier's worker gets done, also the reads inside a step or a job (`Store::work_done`).

Two things that long steps had outgrown went with it. A volume's lock is now held for one round, so a read of a bad block no longer
waits for a whole step. And a step whose intents do not fit on a full disk writes only as much as their log has reserved room for.

**Test.** `SlowVolumes.KeepNoJobWaitingForASecond`, `AfterABurst.ANewChannelShipsAndTheShardStaysUnsealed` and
`PartsOfBlocks.AreOverwrittenOnAFullDiskThoughTheirIntentsPassTheReserve`. In the finder's script the longest of 88,000 writes now took 0.5 s.

**Cost.** A volume's queue runs empty two or three times in a step, in place of once. Slow volumes get shorter batches, which fold less.
