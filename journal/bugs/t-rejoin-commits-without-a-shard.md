# A rejoin ended the old image before the new one was whole

**Found by** the tester of the operator's tools, on 1c67802, 2 of 2 times.

**How it showed.** After `promote --image newest` and `attach`, `rejoin` returned at once and said that the site could be promoted.
One shard's backlog had yet to cross. The promoted site was then lost: `--image before-rejoin` was refused, and two databases
had no whole image anywhere.

**Cause.** A rejoined site began with the members of the promoted cut, which lacked the shard that had been left behind.
So its first commit went without that shard, and ended the others' images from before the rejoin.

**Fix.** A standby's members begin as all shards that there were at the promotion.

**What failed.** The first fix took all shards of the config. The tester of that fix then added a shard at the promoted site, and
`--image before-rejoin` was refused, since the new shard had no such image. `test_the_image_from_before_a_rejoin_needs_no_shard_that_was_added_since` shows it.

**Test.** `test_a_rejoin_keeps_the_old_image_until_a_shard_that_was_left_behind_has_crossed_too` was refused that image without the fix.

**Cost.** A shard that does not serve at the promoted site holds up the rejoin's first commit, until it is restored or detached.

The second fix went by the epoch's owners, and the same tester found that 0.1.0 listed none that were at home. For such an epoch all
shards of the config count: `Joining.ARejoinWaitsForAShardThatAnEpochOfTheFirstReleaseLeftOut` failed without that.
