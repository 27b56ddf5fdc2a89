# N30: a proxy's checks swamped the HTTP port

**Who found it.** The tester of clients.

**How it showed.** With 267 databases and two HAProxies, no route came up after a promotion.

**Cause.** The server paused 10 ms after each connection. Besides, a 33rd open connection pushed out one that had not asked yet, and
scrapes could hold the one thread for one half second after another.

**Fix.** It pauses only after a failed accept. `TCP_DEFER_ACCEPT` keeps a caller in the kernel until it has asked. After a wait for a new view, the next half second has none.

**Cost.** A flood of requests can now keep that one low-priority thread busy.

**Tests.** `test_a_node_answers_two_proxies_checks_of_each_database`.
