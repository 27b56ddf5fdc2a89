# After a promotion, a damaged owner overwrote its sound second copy with marks

**Found** by the tester `core`. One sector of a copy's checksums was bad, and that copy was promoted with `--at`, or with a parted database on its shard.
Within seconds the whole volume read as an error in both copies. The good bytes were left only in `disputed/`.

**Cause.** Such a promotion gave its chain no parent, so that a rejoin would compare by checksums. That made the owner compare with its second copy too.
Bad blocks differ, so they were sent, as marks. Mending asks first, but a copy gives nothing while a comparison is open.

**Fix.** The chain has a parent that lies in no journal. A second copy that went back the same way answers "no changes", and is then asked for the bad blocks.
The old source does not know that position, and is compared as before. For a shard that the cut lacks, the second copy has no image to claim, so `promote` takes a
copy with no bad block.

**Test.** `test_a_damaged_owner_does_not_mark_the_sound_copy_of_a_parted_shard`, for both.

**Cost.** One more round trip for each shard at the start of such a rejoin.

**What it broke.** The comparison had also mended a mark that the second copy's own history left, and
`test_a_promotion_into_the_past_gets_the_block_that_one_history_lacks` began to fail. The copy had listed that block as bad, but its change of role opened the store
again before a checkpoint had noted it, so nothing looked for it until the next scrub. Storing a role's state now notes it too.
