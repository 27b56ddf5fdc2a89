# W4 and W10: an heir's old disk, and heirs after `detach`

**How they showed.** In 0.1.0 an heir's backup passed as current and erased mail in both sites (W4). After
`detach`, an heir overwrote a later image, or nothing moved and `promote` exited 0 (W10).

**What was left.** There are no heirs now: `promote --without-node` runs a restore. W4 and the first half of W10
went with them, and their cases are right. Backups of both the owner and the second copy, from before such a
restore, are refused as well. The second half of W10 was still there: `promote` took a site to be serving if the
members of its cuts were, so it never began the restore of a detached shard.

**Fix.** A promotion is done only when no shard of a node named by `--without-node` is absent, member or not.

**Tests.** `test_lost_disks.py`: `test_a_promotion_without_a_node_restores_its_detached_shards` failed without
the fix. `test_backups_from_before_a_restore_change_neither_site` holds W4.

**Cost.** `promote` exits 1, and names the cause, while a node that the option names is away with a detached shard.
