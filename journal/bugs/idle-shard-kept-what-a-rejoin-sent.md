# An idle shard never forgot what a rejoin had sent

**Found by** the tester of the faults of the run at full size, on 97ac73fe, 2 of 2 times.

**How it showed.** After a rejoin and no later write, each switchover sent the whole rejoin again, and `salvage` listed it as lost.

**Cause.** The chain keeps what a comparison marked until a commit lies past the set's end, since one at the very end may be older than the marks.
With no later record, every commit was at the very end.

**Fix.** While the chain keeps such a set at the journal's head, the shard appends an empty note. The next cut lies past it. That goes by the chain's
state and not by an event, so it also follows a restart, and mends what earlier releases left.
That alone did not cure the finder's script: a commit stayed in the log's buffer until the next checkpoint, so a switchover within 2 s lost it. It is now written at once.

Dropping the set at equality was not chosen: the chain would have to know, across restarts, which cuts came after the marks.

**Test.** `IdleShard.ForgetsWhatARejoinSentOnceThatIsCommitted`.

**Cost.** One record of 48 bytes after a comparison.
