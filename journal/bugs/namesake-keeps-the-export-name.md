# A client of a removed volume reconnected to its namesake, and read zeroes

**Found by** the tester `clients`, on f0cbeae, in 2 of 2 runs. qemu waited to reconnect while its node was down, and the volume was removed and added again.

**Cause.** Only a promotion or a restore gave a volume a new export name.

**Fix.** So does a birth under a removed volume's name. The first fix asked only the shard's own store, and the tester `break2` then showed the same with another shard of the node.

**Test.** `test_a_removed_volumes_client_does_not_reconnect_to_its_namesake` failed without the fix, for a volume, a whole shard and another shard.

**Cost.** A script that adds a volume again must take its URI from `tidemark exports`.
