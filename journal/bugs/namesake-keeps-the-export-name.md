# A client of a removed volume reconnected to its namesake, and read zeroes

**Found by** the tester `clients`, on f0cbeae, in 2 of 2 runs. qemu waited to reconnect while its node was down, and the volume was removed and added again.

**Cause.** Only a promotion or a restore gave a volume a new export name.

**Fix.** So does a birth under a name that the shard's store has had.

**Test.** `test_a_removed_volumes_client_does_not_reconnect_to_its_namesake` failed without the fix, for a volume and for a whole shard.

**Cost.** A script that adds a volume again must take its URI from `tidemark exports`.
