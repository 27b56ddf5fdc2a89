# H9: `serving` was true while a detached host was down

**How it showed.** The case `serving-with-a-dead-host`.

**Cause.** It counted only the shards that the cuts cover, which is what the commands need. For the same reason, a new shard that
served was listed as not served.

**Fix.** `serving` and `unserved_databases` go over every shard of the config.

**Tests.** `Detach.TheSiteDoesNotServeEveryShardWhileTheHostIsDown`, which failed with the fix taken out.
`SourceStatus.CallsANewShardUnprotected…` checks the new shard.

**Cost.** A script that waits for `serving` after a detach now waits for the host.
