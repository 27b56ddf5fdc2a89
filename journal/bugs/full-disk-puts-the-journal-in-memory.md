# On a full disk, a source copied its journal into memory (N49)

**Found by** the tester of the store, on 5491986c.

**How it showed.** With a journal of 1,280 MiB, the node grew by over 1,200 MiB. The sizing page allows a shard 440 MiB.

**Cause.** While the applier waits for space, the backlog's jobs see the volumes with the waiting records laid over them. `backlog::Patch` kept each record's data.

**Fix.** It keeps the place and a checksum of each, and reads the journal when a job needs the data. It pins the journal for that, so it is dropped as soon as the applier moves.

**Cost.** On a full disk, a backlog that is sent by reference reads the journal again.

**Test.** `test_a_full_disk_does_not_put_the_journal_in_memory`. In the finder's script the node now grows to 137 MiB.
