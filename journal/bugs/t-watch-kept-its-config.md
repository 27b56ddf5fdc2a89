# `status --watch` kept the config of its start

**Found by** the tester of clients (clients-3), on 637f221, 2 of 2 times.

**How it showed.** A `reload` added a host that was not started. The watch said OK and nothing unprotected, and `promote` withheld the new volume.

**Cause.** The command took the group's config once, and a summary drops the shards that its config lacks.

**Fix.** `LastingObserver` asks the site's nodes for a later edition five times a second, apart from the samples, and starts over on it.
The wait of `rejoin` had the same fault (read, not run), and uses it too. `verify` and `salvage` already check the config at their end,
and `map` asks its node for the volumes.

**Test.** `test_a_watch_follows_the_config`.

**Cost.** One more channel to each node of the site. A sample can be 0.2 s behind a reload, or 1.2 s with a silent node.
