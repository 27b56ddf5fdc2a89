# One unreadable key in etcd barred every shard's takeover

**Found by** the design review, and shown by a tester who put junk in one shard's `mirrors/` key. Another shard's host was then lost. Its database stayed down, and the image stalled.

**Cause.** `TakeoverLeader::on_keys` returned at the first key that it could not parse, before it acted on any shard.

**Fix.** Such a key counts as absent for its own shard. The leader logs it, and gives it as the obstacle if that shard's node is lost. The owner already reported it. Nobody overwrites
the key, since it may be of a later release.

`tidemark restore` reads every shard's key too. It still refuses, and names the key.

**Test.** `UnreadableKey.BarsNoOtherShardsTakeover`.
