# W20: a dead client's write landed after its successor had read

**How it showed.** A write waited on a full disk, and its client was killed. The next client read the block, which
later changed with no writer.

**Cause.** Reads passed the queue of writes that wait for room in the journal.

**Fix.** A read or block status waits for the last queued write that it overlaps. Dropping a closed connection's
writes was not built: over TCP the node may not know that the client is dead.

**Test.** `FrontendTest.AReadDoesNotPassAWriteThatWaitsForRoom`.

**Left.** Over TCP, a tester saw it in 3 runs of 3: the dead client's close waits behind its unsent data, so its connection
looks alive. A successor that has only read cannot be told from a backup, which must not end the engine's connection.
`tests/known_bugs` has a test.

**Cost.** On a full disk, reads of those ranges wait too.
