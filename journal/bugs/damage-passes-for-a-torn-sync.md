# Damage to the last sync dropped an answered write in silence

**Who found it.** It was a known limit of the one-flush journal. The tester of known bugs showed it on real processes.

**How it showed.** An unmirrored node answered a write and was killed. One run of noise covered both copies of the log. The node
started, served the old data, and reported no problem.

**Cause.** Only a later write tells damage from a tear, and the witness was written 40 ms after the answer.

**Fix.** While a shard has no mirrors, `Frontend` answers a write, and shows it to a read, only once the witness has it. The store then
writes the witness at once. The start is refused with the position, and the shard is restored. Mirrored shards keep one flush: their
neighbours have the write.

**Not chosen.** A third copy of the frame under the same flush. Damage to all three would still look like a tear.

**Cost.** An unmirrored write takes two flushes, as in format 2. Back then that was 370 against 199 µs at the median. Two pairs of runs on a crowded machine,
with one write of 4 KiB at a time, were too noisy to improve on that figure: medians of 766 and 1,203 µs with the fix, and 474 and 4,006 µs without.
A mirrored shard also pays while it changes its key in etcd.

**Test.** `FrontendTest.DamageToAWriteThatWasJustAnsweredOrShownDoesNotPassForATear`.

**Found on the way.** The second flush changes what every seed does, and `SickMachine.HoldsBackNoOtherAndIsNotTakenOver/MirroredFollowerSlowDisk`
then showed an older fault, with 1.63 s of lag. A few durable records waited 50 ms for a fuller batch, while a burst behind them had filled half the
journal. The outbox took them out unsent, so shipping had to wait for the slow disk. `Feed` now offers records that far behind the head at once.
