# A shard that waits for a dead standby node blocks `rejoin` for every database

**Found by** a tester of the last fixes (break1-3), on ff2fe9c, in 2 of 2 runs. During a new shard's first copy, the source site was lost, and the
node of that shard's second copy. `promote --yes` exited 0, and only then said that the shard waits for that node. The old site came back whole,
but `rejoin` was refused, so no database had a remote copy. A second `promote`, with `--without-node`, failed. A new machine under the dead node's
name and `restore --yes` got out of it, and lost nothing. With `--without-node` on the first `promote`, `rejoin` worked.

**Cause.** `least_image_of` (`src/admin/promotion.cc`) is 1 for a shard that no cut ever had, so `awaited_copies` waits for any silent copy.
`--without-node` is heeded only as the epoch is made. `src/rejoin/carry_back.cc` then refuses the whole rejoin. By reading, it came with 81a84c4.

**Fix to try.** Let a later `promote --without-node` end the wait, and name the wait in the plan. No fix was tried yet.
