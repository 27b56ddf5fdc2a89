# A standby copy lacked writes, passed for current, and was promoted

**Found by** the tester `core`, on 7cba1b1 and f0cbeae, in the promise check's `moves-back` and `moves-return`. A reload moved a shard's standby home as a
backlog drained. `verify` then found up to 1.8 MB that differed, also once with default settings and no crash. With small journals, 3 of 6 promotions served an image that was no prefix.

**Cause.** A log of every batch on real processes showed it. A copy that lacks the committed cut is lent it: its partner takes its content back to
that cut, and then forward again. With no list of changes, as after a reload or a restart, each step compares by checksums. The receiver answered a request for checksums at
once, while earlier batches still waited for room in its journal. So it called blocks equal that the lent, older bytes then overwrote. By reading, the first
comparison could likewise overtake live batches, and spoil the lent cut. The move only made such a copy likely.

**What failed.** Reading the source's comparison, its chain and the spool found nothing. The first eight runs with the log were starved by other work, and showed nothing.

**Fix.** A request for checksums waits for the batches that came before it.

**Tests.** `ReceiverTest.ChecksumsCoverABatchThat…` and `Moving.NoCopyLacksAWrite` failed without it, the last by promoting an image that was no prefix. That
scenario failed in 2 of 105 seeds without the fix, and in 0 of 467 with it. On real processes, four runs of `moves-back` passed, among them the three seeds that had failed.

**Cost.** No format or protocol changes. Release 0.1.0 lends no cut, but a group that has run a build since may hold such a copy, so the changelog asks for a `verify`.
