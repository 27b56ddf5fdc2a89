# N24: a dead source's databases were not called down

**Who found it.** The tester of clients.

**How it showed.** With the whole source killed, `status --check` at the standby only warned, and both sites gave `unserved_databases: []`.

**Cause.** `assess_service` left the list empty for what it could not see.

**Fix.** Such databases are `unconfirmed_databases`, and `unserved_databases` is null unless some are known to be down. If the standby
does not hear their shards either, `--check` exits 3. [The audit](../reviews/audit-of-reports.md) has the other fields with this mistake.

**Not chosen.** Calling them down. From the standby a dead source and a dead link look the same, and a false "down" invites a failover.

**Cost.** A monitor that reaches only the standby says UNKNOWN, not WARNING, for the first 30 s of a link outage.

**Tests.** `tests/operate/test_unknowns.py`.
