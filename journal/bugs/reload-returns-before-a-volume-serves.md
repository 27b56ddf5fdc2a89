# `reload` returned while the volume that it had added was still refused

**Found by** `test_a_shard_that_is_added_again_after_a_switchover_serves_blank` under slow syncs, on f0cbeae.

**Cause.** A shard that starts with a namesake, or a larger volume, refuses it until its zeroes are durable. The command did not wait for that.

**Fix.** The node counts as reloading until then.

**Test.** `Reload.AShardThatIsAddedAgainServesOnceTheCommandReturns` failed without the fix.
