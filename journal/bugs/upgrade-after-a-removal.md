# Upgraded nodes did not start if 0.1.0's last reload had removed a volume

**Found** by the tester `operator`, in plain use, 3 runs of 3. The nodes of that shard logged "also has volume", and served nothing.

**Cause.** A store lists a removed volume until it is next opened, if its journal had a record of it. The check that a node's file is the one
that it last ran on took that list for the last config.

**Fix.** The check passes over volumes that the shard's stored layout names as removed.

**Test.** `test_it_is_upgraded_after_it_removed_a_volume_that_its_journals_still_had`, which failed without it.

**Left.** Read, not run: a standby copy that has not heard from its source since the removal has no such layout. Its node waits for a `reload`.
