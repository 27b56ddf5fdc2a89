# W11: a late mount hid a node's store

**How it showed.** A standby node started on its empty mount point, and the disk was then mounted over it. Status
was OK and `promote` exited 0, but its exports could not be reached, and a restart served nothing.

**Cause.** The node locked its folder once, and then went by paths.

**Fix.** Every call of the node that takes a path first checks that `data_dir` still leads to the locked folder.
The node also checks twice a second, and exits with 1, so that systemd starts it on the real disk.
The periodic check alone would not do: a store that finds its volume replaced copies the open one to its path.

**Test.** `test_folders.py`: `test_a_node_whose_folder_is_covered_ends_and_leaves_the_new_one_alone` failed
without the fix.

**Cost.** Two cached `stat` calls for each call by path. A node whose disk is lazily unmounted now ends. A mount
further down, over one shard's folder, is not noticed.
