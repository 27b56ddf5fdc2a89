# L6: above 400 shards, adding one hid every earlier point

**Cause.** A layer's header has one page, so a point of over 400 shards was stored without them. That meant "all that the config has", the new one too.

**Fix.** The shards are the layer's first entry, whatever their number. Headers that have them inside still read. A point that a release
stored without them is now partial after an addition, so a drill still reaches it by its number.

**Not chosen.** A count in place of the list: it cannot tell an added shard from a removed one.

**Tests.** `Reach.ANewShardHidesNoPointOfALargeGroup`, `Reach.APointKeepsTheShardsOfAGroupOfAnySize`.
