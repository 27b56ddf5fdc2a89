# A link that drops large packets passes for a backlog now and then

**Found by** the tester who reran the cases (guards-1), with `mtu-black-hole` on 5fa821a, at load averages of 200 to 600. With no commit and a lag
of 46 to 50 s, the source's `status --local` said `catching-up` with no problem in 2 and 3 of 20 looks. No data was wrong. It is what
[H8](h08-link-that-delivers-nothing.md) left.

**Cause** (read, not shown). `blame_path` (`src/operate/status/stall.cc`) takes the least `unacknowledged_ns` of the shards that are connected and have a
backlog. If there is none just then, or one is under 5 s, `find_stall` falls through to "backlog", which is no problem.

**Fix.** A sender forgot its wait when the last working channel ended, so the first seconds of the next one passed for a backlog. It now times from
the last delivery, and forgets only across an outage of over 3 s. `SourceStatus.NeverTakesALinkThatDropsLargeBatchesForABacklog` failed
before it, at 2 of 66 looks, and passes with it. The expected-to-fail test on real processes then passed 3 of 3 runs, and that scenario has replaced it.
