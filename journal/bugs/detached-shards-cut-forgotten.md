# The standby forgot that it had committed a detached shard (K14, K15)

**Found by** reading, and shown on real processes by the tester of known bugs.

**How it showed.** A promotion gave a detached shard to the copy that had missed its last writes, while the other was down. And with every disk empty,
a detached shard served zeroes under its old name, where a member waited.

**Cause.** A detach took the shard out of the site's record altogether. So any image passed for its last, and it passed for new.

**Fix.** The record keeps the last commit that covered each detached shard, until it is a member again or leaves the config.
The promotion and the standby's testimony both ask `wire::last_commit_with`.

**Cost.** After such a promotion, the withheld shard waits for its better copy, or for a `restore` on an empty disk there.

**Upgrade.** A shard that 0.2.0 detached has no such note. That is taken for "unknown", so it waits for a silent copy whatever the other has (`AwaitedCopies.*`).

**Tests.** `tests/failover/test_detached_images.py`.
