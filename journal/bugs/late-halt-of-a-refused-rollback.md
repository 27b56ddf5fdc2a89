# N226: a rollback that had changed nothing still cut a client off

**How it showed.** Seed 7400093 of 5f73159e `--with moves`. `rollback` of a database on two hosts ended with "nothing was changed". 32 ms later, a request of a client that had started again failed.

**Cause.** The command sends the halt to every host at once, and ended at the first error. One line had been closed for seconds, so it failed at once, with the other host's halt still on its way.
That halt revoked the exports that had been opened since.

**Fix.** `Rollback::halt` waits for every reply, or for each line's silence limit.

**Left.** A host that is silent for those 10 s, and then wakes, can still obey the halt. Its clients must then connect again, and no volume changes. An interrupted command is the same.

**Test.** `SplitRollback.SaysThatNothingWasChangedOnlyOnceEachHostHasAnsweredItsHalt`. It failed before.
