# R2: a node whose disk hangs is taken over when it gets a config

**How it showed.** `test_cuts_commit_past_a_sick_node[hung-follower]` found a stand-in in one CI run. The
victim was the only node that never logged "runs on the group's config 1". The others took that config
1.5 s into the load, as the test hung the disk. It was a real takeover, and not H10.

**Cause.** `Keeper::take` called `make_room` on the loop. That read each shard's superblock with
`SuperblockFile::load`, which also rewrites the second slot and syncs it. On a hung disk the loop stood in
that sync, and the node was silent. Every `reload`, also a dry run, did the same. Whether CI met it depended
on whether the first config came before or after the fault.

That write was a second bug. It went to the superblock of an open store, beside the store's own writes, and
could put an older state into the second slot. I saw the write, but no state lost through it.

**Fix.** `Follower::prepare` and `rehearse` give their disk work as a job, which the keeper's worker runs. The
operator's answer waits for it. `SuperblockFile::peek` reads without writing.

**Tests.** `tests/disks/test_hung_disk.py` hands out a config while a disk hangs; without the fix the node falls
silent at the rehearsal. `LoopAndDisk.*` fail if a simulated loop touches its disk during a reload, or if a
rehearsal writes.

**Cost.** None measured. A `reload` now gets past the rehearsal of a node whose disk hangs, and then waits up
to 60 s for it to store the config.
