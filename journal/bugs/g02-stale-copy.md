# G2: a standby copy that missed seconds was compared in full, and commits stopped meanwhile

**How it showed.** Stop one standby node for 3 s, and start it while its partner restarts. The source read all 4 GB, and the lag reached 20 s, though the
partner was current 2 s later. A node that had been cut off from its site did the same.

**Causes.**

1. The comparison read and hashed every block of both copies.
2. `StandbyLine` chose a copy once for each channel, and never looked at the other again.
3. A copy that is cut off takes an old cut for the committed one, so it ranked as in step.

**Fix.** Copies are [compared by their trees](../decisions/comparer.md). A copy that holds less than the source's list reaches back to ranks below one that does not, whatever it says of itself.
While the chosen copy is not in step, `ship/lookout` asks the other twice a second, and the line changes over once that is current and further on. Stand-ins use the same line.
If the other copy then refuses the stream, the wait before the next look doubles, so that the first gets its turn.

**Not chosen.** An ordinary hello as the question: it would take the stream from that copy's partner. Letting the stale copy give way when its partner is ahead: it may not reach its partner.

**Tests.** `tests/replication/test_compare.py`, whose three cases read 427 to 443 MB of a 200 MiB volume before the fix, and fail. `StaleCopy.IsLeftOnceTheCurrentOneAnswers`, which sends the whole volume across the link without the lookout. And `src/storage/compare/tests`.
