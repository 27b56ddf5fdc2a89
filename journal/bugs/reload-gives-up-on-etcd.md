# `reload` gave up on an etcd that stalled

**Found by** the system tests under slow syncs, on 5fa821a: five of them failed so.

**How it showed.** "etcd is not available", or "etcd did not confirm the config: run this again", while all members ran.

**Cause.** One call to etcd ends after 2 s, and `reload` made one.

**Fix.** It tries the read and the swap four times, as `promote` does. If a repeated swap loses, it looks whether its own earlier try has landed.

**Test.** `GroupConfig.AReloadOutlastsAStallOfEtcd`.

**Cost.** With etcd down, the refusal takes up to 8 s.
