# A volume that was moved as the manual says was replaced by an empty file

**Found by** the tester of clients, on 1c67802, 2 of 2 times.

**How it showed.** Stop the node, move a volume out of the data folder, add `paths`, reload, start. The node made an empty file at the
old path and served that: `EIO` with the link down. It then refused the group's config for good.

**Cause.** A node starts on its stored config at once, and makes a deleted file of its own again.

**Fix.** A node that misses such a file asks etcd and its peers first. It starts on a later config only if that gives a missing volume
a path, since that step passes by the checks of a running node.

**What failed.** The first fix saw nothing missing if the whole `volumes` folder had been moved. The tester of the fix found that.

**Test.** `test_a_volume_is_moved_out_of_the_data_folder_as_the_manual_says` found the new file without the fix.

**Silence.** If nobody answered, the node still made the file. Now it waits for etcd or a node, and for a node if its own file gives the
volume a path. `GroupConfig.AMissingFileIsNotMadeAgainUntilSomeoneSaysThatItWasNotMoved`. Its other shards wait with it; an empty file ends that.

**What is left.** All who answer have missed the move; or only etcd answers, with an older config or none, and the host's file lacks the move.
