# A shard that waits for a dead standby node blocks `rejoin` for every database

**Found by** a tester of the last fixes (break1-3), on ff2fe9c, in 2 of 2 runs. During a new shard's first copy, the source site was lost, and the
node of that shard's second copy. `promote --yes` exited 0, and only then said that the shard waits for that node. The old site came back whole,
but `rejoin` was refused, so no database had a remote copy. A second `promote`, with `--without-node`, failed. A new machine under the dead node's
name and `restore --yes` got out of it, and lost nothing. With `--without-node` on the first `promote`, `rejoin` worked.

**Cause.** `least_image_of` (`src/operate/admin/promotion.cc`) is 1 for a shard that no cut ever had, so `awaited_copies` waits for any silent copy.
`--without-node` is heeded only as the epoch is made. `src/recovery/rejoin/carry_back.cc` then refuses the whole rejoin. By reading, it came with 81a84c4.

**Fix.** `rejoin --without-node` gives up the carry-back of the databases that wait for that node, as `attach` would if it could reach them. The refusal names the option,
and the plan names the databases. The old source's copy stays as it is until the shard serves. The node's image, blank if its disk is new, then replaces it, and it is set aside.

**What failed.** At first the rejoin never ended: its first commit waits for every shard of the old image. It now detaches those shards at the standby.
I expected a `restore` to pull the old source's copy to a new disk, but the shard then starts blank and withheld, and there is nothing to restore.

**Not chosen.** Letting a later `promote --without-node` end the wait: the owners are part of the signed epoch, and nothing moves a shard within one any more.
Not waiting for a new shard: the record does not tell it from a detached one, whose only image the silent node may have. Going on unasked: a whole database could end up as salvage.

**Test.** `test_a_site_rejoins_though_a_new_shards_second_copy_is_dead`, for both ways in which the node can return. It replaces the test that was expected to fail, which asked for a second `promote` to end the wait.

**Cost.** One option. The shard itself still waits for its node, or a new one under that name.
