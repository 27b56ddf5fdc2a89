# W40: data that looks like a mark

**Found by** a tester, on 1c67802. A write with 12 bytes that follow from the volume's name and the block's number was answered. The whole
block then read as an error in both sites. The first fix refused such a write, so a mail could still make an engine's write fail.

**Cause.** A mark is ordinary content, and anyone could work it out.

**Fix.** A mark's 48-bit tag has a key, which follows from the group's authority. So every member has it before it meets a mark, with no
agreement. No client reads a mark, so none learns a tag. What must outlive an authority is stored, and passed on by the channel's hello and
welcome, before any message. The public marks of 5fa821a are marks of the key zero, and go the same way. 0.1.0 had no marks.

**Tests.** `tests/disks/test_mark_keys.py`, `KeyRings.*` and `Introductions.*`. The first of those failed on 5fa821a with `EINVAL`.
`test_nodes_move_to_another_build_one_at_a_time_under_load` passed from 5fa821a's program.

| Not chosen | Against it |
|---|---|
| An escape with no secret | A block has no spare bit, so some content is unstorable, and the code tells which. |
| An escape with a secret | Every unaligned write must first read its neighbours, and a volume's file no longer holds what was written. |
| Marks beside the data, or vouched for by the block's checksum entry | Marks are made where a read fails, and travel as bytes. The journal, staging, the backlog, the link, the history and salvage would each need a flag and a migration. |
| A random key in the config | 0.1.0 refuses an unknown setting, and a file that is written anew would turn marks into data. |
| A random key for each node | The set grows with each disk, copies make different marks, and every first contact needs a sync. |

**Cost.** One more small file, and 8 bytes in each hello and welcome. The keys are global to a process, so the simulator runs on the public
one. A node that learns a key syncs a file on its loop, once. A file that another group has marked is adopted as it is, marks as data.
A build without keys must not be put on a group that began with them: it would serve their marks.

## The key was no secret (L19)

It followed from `ca.crt`, which every port shows. So whoever chose a mail's bytes could still make an engine's write fail.

**Fix.** The key follows from `marks.secret`, which is made with the authority and goes only into the nodes' bundles. The key zero, the guess at a peer's build from
its service's name and the file `.mark-keys.none-public` served builds between the releases, and are deleted.

**Test.** `test_what_looks_like_a_mark_is_data_whether_written_pieced_together_or_adopted` now works the key out from `ca.crt`.

**Not chosen.** A key from each node's private key: the set grows with the group, and a node that loses its file of keys knows only its own. Dropping format 2's key once a scrub has
found no mark: the history, the backlog and what was set aside may hold some too.

**Limit.** A group that has run format 2 keeps that key, since to forget it would serve marks as data. So does one in which a node lacks the secret, or loses its file of keys.
