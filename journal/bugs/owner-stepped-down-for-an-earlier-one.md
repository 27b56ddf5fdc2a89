# An owner stepped down for an earlier owner, and then called its disk old (N349)

**Found by** seed 148 of 9e331a96.

**How it showed.** A shard had moved away and back. Its host restarted, and could not open the shard for a second. It then set its last writes aside and became the local copy of the earlier owner.
Once it heard that the shard was its own, it stopped as "old or empty", and needed `restore`.

**Cause.** A node begins with the latest record of the shards that it can open. From one that opens later it took only a higher epoch, and not a later owner.
Another shard's disk and a peer that was cut off both knew only of the first move.

**Fix.** A shard that opens tells its node of a later owner too, before it takes a role.

**Test.** That seed passes on that commit with the fix. It has no named scenario yet.
