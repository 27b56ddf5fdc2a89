# An owner that was frozen with its clocks answered stale reads

**Found** in the design of [the lease](../decisions/lease.md), and written into the manual as an assumption. The tester of known bugs showed it on real processes.

**Showed:** a node was stopped together with its clocks, its shard was handed over, and the heir took a write. The node woke cut off,
and answered about 40 reads with the old data over 2 s.

**Cause:** the lease goes by the owner's own clock.

**Fix:** each read and block status begins a round as it goes to the store. It is answered once a neighbour has answered a ping of that round or
a later one, for every value that the key may have. A link has one ping under way, so reads that come meanwhile share the next.
The ping travels while the disk reads. A write's own acknowledgement shows the same already.

**Rejected:** a round for each flush. A flush shows no data, and what it confirms is true on the heir too. It would add a round trip to
every commit of an engine. It stays under the timed lease.

**Cost:** on a mirrored shard, a read takes at least one round trip inside the site, and up to two if a ping is under way. If both
neighbours hang, reads wait until the shard has gone alone, which takes 0.7 s, or until etcd is back.

**Test:** `Lease.IsNotEnoughForARead`. A test that froze a simulated machine for 30 s passed without the fix too, and was dropped. The rule is `a-read-asks-a-neighbour`.

**Found on the way.** The pings change what every seed does, and four tests then failed.

- `MirrorRule.KeepsThePromises/AnswersAloneThenMirrors`: a shard went alone after 0.25 s, but kept its own tail only once its neighbours
  counted as failed, 0.4 s later. A burst in between passed the journal, so it could not be mirrored until the standby had caught up.
  It now begins that tail as it goes alone. A first guess, that the last tail was closed before its successor had it, was wrong.
- `SeldomAwake` allows 1 s between commits, so a node that wakes for 2 ms in 0.9 s must ship in every waking until it steps aside. Of seeds 1 to 90,
  three miss one without this change, and two with it.
- `SickDisk.OneWhoseSyncsEndButTakeSecondsStaysAside`: two slow syncs ended close together, and the second passed for a quick one.
  A shard that stands aside now times a sync only from an idle journal.
- `OneMachine.CostsLittleLagAndNoWaitElsewhere/LeaderCutOff`: a write took 10.1 ms as a neighbour returned. By reading, with three live links the
  first to answer may be one that the key does not name, which cancels the timer that feeds the others. All are now fed at once in that
  spell. The test passes, but the change also alters what its seed does, so this cause is not proven.

## The flush (K11)

A flush covers the writes that were answered on every connection, and an old owner knows nothing of the heir's. So it now begins a round too, though that was rejected above.

**Cost:** on a mirrored shard, a flush takes a round trip inside the site.

**Test:** `Lease.IsNotEnoughForAFlush`.
`StaleClients.ExposeAnOldOwnerWhoseClocksAllStoodStill` had used this very bug to show that the oracle can tell. Its scenario must now pass, and a second test hands the oracle such an answer.
