# `status` buried the wait for `confirm` (K37)

**Found by** the promise check, on 5491986c.

**How it showed.** A site had restarted with the link down. `status` first said of running nodes that they were away.

**Cause.** The leader calls a shard's node away until the shard answers. `status` left that out for a starting shard only if nobody stood in for it. And the cause of a stall was put first, whatever else was wrong.

**Fix.** While the site does not serve, `needs-confirm` comes first. The leader's word is also left out if the shard's own node says that it waits for one.
A stall with no other cause is put down to that wait.

**Test.** `assert_waits` in `test_confirm.py`.

The waits themselves are [open](waits-that-the-site-cannot-end.md).
