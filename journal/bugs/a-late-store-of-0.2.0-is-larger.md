# The test of a full superblock raced the group's first config (N332)

**Found by** CI, twice: `test_a_store_that_its_superblock_stopped_opens_whole` waited 60 s for the east to serve.

**How it showed.** One of two runs beside other labs failed so. On west-1, 0.2.0 had stopped the shard at once: "cannot hold 265255 bytes". east-0 waited for that copy to confirm that its disk was new.

**Cause.** It lay in the set-up, which runs only 0.2.0. The test fills a superblock to within 2.4 kB. A volume's `born` is 0 while a node runs on its file, and 1 once the group has its first config.
A zero is not stored, and a 1 takes two bytes in the births and two in the layout. So a node that was still making its 1,410 volumes when that config came needed 5.6 kB more.
Superblocks of 1,300 volumes, sampled every 20 ms, showed it: 239,396 bytes on the early nodes, and 244,607 on a late one, which differed in those fields.
That also explains the 5,400 bytes in [tests-on-a-crowded-machine.md](tests-on-a-crowded-machine.md). More cores only made it rarer.

**Fix.** 0.2.0 makes the first config only once every node runs. The test starts west-2, which has no copy of the shard, after all four copies have stored their layout.
Its volumes, writes, limits and checks are as they were.
