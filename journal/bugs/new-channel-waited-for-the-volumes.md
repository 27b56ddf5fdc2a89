# A new channel shipped nothing until the source's volumes had caught up

**Found by** the tester of the data path, on 97ac73fe, 4 of 4 times.

**How it showed.** After a burst of 120 MB to slow volumes, one standby node restarted. The link then idled for over 40 s, and a disaster
lost a write that had been answered 38 s before.

**Cause.** All work on the chain waited until the applier had reached its limit: the standby's news, the plan of a channel, and each read of a
backlog by reference.

**Fix.** Only what needs the image there still waits.
- News runs after the present step. The chain always took news that is ahead of the applier.
- So does the plan for a standby that goes on from where it is. One that needs a comparison is made again at the limit.
- While the volumes are 4 MiB behind, the feed reads the journal as long as that has the records. It reads a closed cycle between any two
  steps, and closes the open one where the applier is.

None of these overtakes an earlier channel's plan or read. A read of the chain was also bounded by 64 chunks, for steps of 4 MiB. It may now
take twice as long as it has waited, from 0.3 to 5 s.

**Test.** `BehindSlowVolumes.*`, with and without a spool, and `AfterABurst.ANewChannelShipsAndTheShardStaysUnsealed`. In the finder's script
the lag stays at 0.25 s.

**Cost.** Records that go from the journal are not folded. A comparison still waits for the volumes.
