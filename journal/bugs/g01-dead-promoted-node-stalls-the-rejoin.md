# G1: one dead node at a promoted site kept the rejoin from ever ending

**Found by** a check of the promises on real processes, on 493d7fa, in 6 of 6 runs. No database got a remote copy until that node was back.

**Cause.** The first commit needs every shard. A stand-in can only follow on from a complete copy, so it fed the second copy, and nobody could bring the
rejoining site's copy up to date. `detach` refused a shard with a stand-in, and `rejoin --without-node` dropped only shards that the promoted cut lacked.

**Fix.** A second copy that a stand-in feeds relays the shard to the rejoining site, as a standby's copy does to its partner. The door there allows that only until the
first commit, and only while the owner is not connected. The stand-in then follows on. For a shard that nobody can ship, `rejoin --without-node` and `detach` now work,
and `rejoin` prints the promoted site's problems while it is stalled.

**Tests.** `DeadOwner.KeepsNoDatabaseFromGettingItsRemoteCopy` and `…MayDieAndReturnAtAnyPointOfTheRejoin`.

**Not chosen.** Committing without the shard, unasked. The first commit ends the image from before the rejoin, and the dead node's databases would have no whole image there.

**Cost.** That shard is compared in full, uncompressed and outside the bandwidth cap. A change of the source's leader begins the comparison again. Its speed was not measured.
