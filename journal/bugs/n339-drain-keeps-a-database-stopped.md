# N339: a drain kept a database stopped that was handed back

**Who found it.** The tester of clients.

**How it showed.** `drain` had handed a host's shards over, and was moving its copies. An heir died, so its shard came back to the drained host and took writes.
The database got no device, and did not start until `drain` ended.

**Cause.** The command kept its `devices::Release` until it returned, although only the handovers need it.

**Fix.** `admin::carry_out` reports the end of the handovers, whatever their outcome, and the command ends the release there. `rollback` and `restore-backup` already did the like.

**Test.** `Move.ADrainLetsEnginesRunBeforeItMovesTheCopiesThatAreLeft`.

**Cost.** None.
