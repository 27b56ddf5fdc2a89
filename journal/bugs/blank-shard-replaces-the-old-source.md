# A node that returned with nothing overwrote the old source's copy (U10)

**Found by** the audit of open bugs: a warning in the runbook was the only guard.

**How it showed.** The old source rejoined with `--without-node`, and had the only whole copy of a new shard. That node came back with an empty disk, or with part of a first copy.
It served that, withheld, and shipped it. The database was then only in the old source's salvage.

**Cause.** An owner with no image counted as lost only until the other site's first commit. After that it passed for the owner of a shard that a reload had just added.

**Fix.** If the promotion knew the shard, its cut lacked it and the rejoin has begun, an owner with no image stops. `restore` then takes the old source's copy, as it does when both promoted copies are lost.

**Tests.** `ReturningNode.*`. `test_a_site_rejoins_though_a_new_shards_second_copy_is_dead` demanded the overwriting, and now demands the whole mail in both sites.

**Cost.** Such a shard needs a `restore`.

**Left.** If the promoted site has an older image of the shard, that is still served withheld, and the old source's later writes are only set aside. The operator gave that carry-back up by name.

| Not built | Why |
|---|---|
| Refuse `--without-node` then | No database would have a remote copy until that node is replaced, which is [the bug that the option fixed](awaited-dead-node-blocks-rejoin.md). |
| Keep that one copy fenced, and carry it back later | A standby with a fenced copy is a new state for status, moves, rebuilds and promotions. The rest of a spanning database would have to wait with it. |
