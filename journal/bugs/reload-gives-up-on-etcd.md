# Commands gave up on an etcd that stalled

**Found by** the system tests under slow syncs, on 5fa821a: five of them failed so.

**How it showed.** "etcd is not available", or "etcd did not confirm the config: run this again", while all members ran.

**Cause.** One call to etcd ends after 2 s, and `reload` made one.

**Fix.** It tries the read and the swap four times, as `promote` does. If a repeated swap loses, it looks whether its own earlier try has landed.

`restore` failed in the same way later, in `test_a_withheld_shard_outlasts_its_owners_disk…`. It and `switchover` now read as often (`wire/etcd_stall.h`).
A cancellation still asks once, since the writes stay stopped until it ends.

**Tests.** `GroupConfig.AReloadOutlastsAStallOfEtcd`, `Lossless.OutlastsAStallOfEtcd`, `Switchover.OutlastsAStallOfEtcd`.

**Cost.** With etcd down, the refusal takes up to 8 s.
