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

**Those who missed the move.** Any one answer was enough, so a standby that had missed the reload, or an etcd that had gone back, still had
the file made. So did a start before the reload, with the path only in the host's file. A finished reload is on the disk of at least one
node of the source. So the node now hears all of those, or all nodes of the group if its etcd cannot name the source, and it never makes a
file that its host's file has moved. A node that waits sends its stored config, or two that each miss a file would wait for each other.

**Tests.** `MovedVolume.*`. The first two saw the file made without the fix. The third holds P4: the link is down.

**Cost.** A node with a lost file waits, with all its shards, while a source node is away; a standby's also while the link is down. Its
log names the node and the way out.

**Those who were not asked (K29).** A node that the host's file lacks was taken to know nothing. It is now asked, at its address in the group's config.
`MovedVolume.IsNotMadeAgainWhileItsHostsFileLacksANodeThatMayKnow` shows it. A first fix waited for it without asking, so after any host had been added,
one lost file kept a node down. The tester of the fix found that: `test_lost_file_and_added_host.py`.

**A site that was promoted unheard** is not asked, under P4. If only it knows of the move, the node's own site is deposed. The node makes the file, and what that lacks reads
as an error until it is mended. The moved file is not touched, so no byte is lost or wrong.
