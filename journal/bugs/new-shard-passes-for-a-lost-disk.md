# A shard that was added after a promotion passed for a lost disk at the old source

**How it showed.** The tester `operator` found it. 0.1.0 promoted the west, which was upgraded and gained a shard. When the east came back,
`status` called that shard's disk old or empty, and `salvage` exited 1 at every run. No data was lost.

**Cause.** The east took the group's config before it believed the epoch, which 0.1.0 had not signed. Meanwhile it founded the new shard in
epoch 1. Once fenced, a shard that served that epoch and has no write looks like an empty disk.

**Fix.** A shard with no stored role takes none while the node's config is of a later epoch than its record. A node that starts on an
empty disk is exempt, since it has no other shard that would hear of the epoch.

**Test.** `test_a_shard_that_was_added_after_its_promotion_passes_for_no_lost_disk` in `tests/upgrade/test_released.py`, which fails without the fix.

**Cost.** At a site that has the later config and has not entered its epoch, the new shard says that it is starting.
