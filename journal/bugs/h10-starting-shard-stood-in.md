# H10: a starting shard was listed as stood in for

**How it showed.** At a first start whose standby was 2 s late, `status --details` had `is_stand_in` for
every shard, and the text said "its node is away" and offered `restore` and `detach`.

**Cause.** The leader lists each shard for which no node has answered for 1.5 s. One flag meant both "this
entry is the leader's" and "a stand-in runs".

**Fix.** Field 22 is now `is_absent`, with its old meaning. `is_stand_in` is a new field, set only while a
stand-in runs. Where the shard's own node says that it is starting, the status gives that node's reason.
The leader's raw entry in `--details` still has its own words.

**Test.** `StartingShard.IsNeitherStoodInForNorCalledAway`.

**Cost.** A script that read `is_stand_in` to find shards that *cannot* be stood in for must read `is_absent`.
