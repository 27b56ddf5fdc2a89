# A shard stopped for lack of space with 70 GB free (N168)

**How it showed.** After 150,000 scattered first writes to sparse volumes, a sync failed with `No space left on device`. Writes of 4 KiB, 2 MiB apart, later failed twice after about 72,000.
All were on one shared ext4 of 252 GB, with most blocks reserved.

**Not found.** The guess was ext4's preallocation around each write. Without Tidemark, 40,000 to 84,000 such writes failed on no fresh ext4 of 4 or 8 GiB: with and without a journal,
with half reserved, through the cache and past it, at random and in order. A preallocation of 1 MiB a write would have filled those several times over. It stays open.
