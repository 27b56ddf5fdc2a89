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

**A folder with no stamp.** 0.1.0 left none, so the first fix took such a folder from anybody. A promoted trial's was served.
Now `node::Provenance` holds the start back until the folder's epoch, the term of its committed cut or one of its runs is known to
etcd or another node. The last two are random ids. A source that serves also says whether it wrote a standby's image. The table is in
`provenance.h`. `test_a_trials_folder_with_no_stamp_is_not_taken` tries five kinds of folder, and the node's own after each.

**A damaged stamp** was called another node's, with the advice to use an empty folder. A stamp now ends in a checksum, and one
without it is judged by its shape. A damaged one counts as none. `test_a_damaged_stamp_is_written_anew`.

**Not chosen.** Refusing every folder with no stamp once the group holds a config: a node that was away for the upgrade has one.

**Cost.** After the authority is replaced, both files must be deleted on each node. A start with no stamp takes up to 3 s longer if nobody
vouches. A source's or a promoted site's folder then waits for etcd or a peer, and an old copy of 0.1.0 may need the operator's word.
The stamp gained a line, which the build before ignores, and the service `notes` a field.

**Silence.** A standby's folder that nobody contradicted was still taken: if all were silent for 3 s, or etcd knew only later cuts of another
term. Now a folder with a committed cut must be known to someone, unless etcd answers and the site has no commit at all.
`test_a_trials_folder_with_no_stamp_is_not_taken_while_the_nodes_are_silent` failed in both forms on `main`. It costs a wait at the first
start after 0.1.0: for etcd, and, for a node that was away while the source's leader changed, for a node that knows its writes.

**Not caught.** A trial with the same authority and names; a single shard's folder that is copied into a stamped one; and a folder
with no stamp beside an empty etcd, if no node contradicts it. That is exactly what a site restored from a backup of 0.1.0 looks like, which must open.
