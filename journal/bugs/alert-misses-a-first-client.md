# `RequestsFail` missed the errors of a volume's first client

**Found by** the tester `clients`, on 98fa224, with a real Prometheus, in 2 of 2 runs.

**Cause.** The counter appears with the first client. If it began at 1, `increase` saw no rise.

**Fix.** The rule also fires for a counter above zero that was not there ten minutes ago.

**Test.** "a volume's first client gets an error before the next scrape" in `monitoring/alerts_test.yml` failed without the fix.
