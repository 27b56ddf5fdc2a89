# N25: a database on two hosts was started on both

**Who found it.** The tester of clients.

**How it showed.** With `--split`, a target was active with only `db000.log`, and `/serves/db000` answered 200 on two hosts.

**Cause.** `databases_served_by` and the mapper looked only at the node's own volumes.

**Fix.** Both go by all of the database's volumes in the config. The node tells the mapper which databases, also of a drill, reach into
a shard that it does not export. Their devices are mapped, the target is not started, and the mapper's log says why.

**Cost.** Whoever brings the other volume to the host by hand must start the engine by hand too.

**Tests.** `test_a_database_on_two_hosts_is_claimed_by_neither` and `Mapping.ADatabaseWithVolumesOnAnotherHostIsMappedButNotStarted`.

## A failover parts a database (N113)

**How it showed.** The tester of this fix found that a failover can part two shards of one host, as their homes at the standby may differ. No node then claims the database.
`assess_service` went by volumes, so `unserved_databases` stayed empty.

**Fix.** A database that has one home in the first source, and two owners now, is unserved, and a problem says why.

**Rejected.** Listing every database on two hosts: one that is laid out so is served over TCP. Promoting second copies to keep it together: clients would find other addresses than `exports` gave.

**Test.** `test_a_database_that_no_host_claims_is_listed_as_unserved`.

**Later.** Clients follow `exports` through handovers anyway, so a promotion now takes a node that holds the cut of all those shards, if there is one. Otherwise `move` brings them together, also before the rejoin.

**Test.** `Failover.KeepsADatabaseOnOneHost`.
