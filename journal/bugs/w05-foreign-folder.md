# W5: a folder of another group was taken for the node's own

**How it showed.** A source host was replaced by one with the data folder of a trial of the same names. Both
other hosts stopped as "old or empty", and stayed down.

**Cause.** A folder belonged to a group by name alone, and its notes were believed.

**Fix.** `DATA_DIR/owner` names the node, the group and the keys of its authority. A node reads it before
anything else in the folder, and does not start on another's. `doctor` checks it too. A tester then
fenced the source with only a trial's `shards` folder, so that has a stamp as well.

**Tests.** `test_folders.py`: the tests of a trial's folder and of another node's. Both failed without the fix.

**Not chosen.** A random id from `init`: groups of 0.1.0 have none, and an empty disk would have to trust
whoever told it first.

**Cost.** After the authority is replaced, both files must be deleted on each node. A folder of 0.1.0 has no stamp,
so it is taken at its first start, whoever made it. If that was a promoted trial, the node serves the trial's data,
though the other nodes no longer follow it: see `test_a_trials_folder_with_no_stamp_is_not_served`. Not caught: a trial with the same authority and names, and a
single shard's folder that is copied into a stamped one.
