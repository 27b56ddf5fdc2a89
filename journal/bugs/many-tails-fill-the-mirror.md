# With 14 shards on a host, a small backlog ends the mirrors (N76)

**Found by** the tester of the core, on dd823161.

**How it showed.** After 3.9 MiB to each of 42 shards with the link down, 11 were still mirrored. One lost host then stopped the whole image. With 7
shards a host and the same bytes, all stayed mirrored. `status` did report the exposure.

**Cause.** `Keeper::extend` moved a tail to disk only in pieces of 4 MiB, and all tails share 96 MiB of memory. From 25 tails on, the
memory can be full while none is large enough to move.

**Fix.** With more than six tails, a piece is half the ample memory divided by their number. What they all keep then stays under 72 MiB.

**Cost.** Smaller files in a backlog: about 0.9 MiB with 14 shards on a host.

**Test.** `Keeper.HoldsManyTailsOfJustUnderFourMebibytes`.
