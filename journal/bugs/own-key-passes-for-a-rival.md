# N184: a disk's own earlier key passes for a rival's

**How it showed.** On 864ac833, seed 100000899 failed a request with "the shard is starting again".

**Cause.** etcd went back, the host lost power, and its next run wrote serial 1 of the shard's key. etcd was then put back again, to the serial 2 of the run before.
`Guard::is_by_another_run` takes a higher serial of an unknown run for a second disk, and has its own judged anew. Nothing is lost.

**Not fixed.** That key's position was in the disk's own history, but so is that of a fresh copy of the disk, which must be given way to. Telling them apart needs the disk to remember its runs.

**Test.** `KnownBug.AShardTakesNoKeyOfItsOwnEarlierRunForARivals`.
