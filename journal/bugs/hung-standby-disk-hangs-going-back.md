# One hung standby disk hung `promote --at` and `rollback`

**Found by** the tester of backups, on 5491986c.

**How it showed.** Neither command had ended after 90 s, though the other copy was sound.

**Cause.** Both waited for as long as the copy's node answered, and its loop answers with a hung disk.

**Fix.** A copy fails the check of its history, and the measuring for a rollback, once that has made no progress for 10 s. The command then takes the other copy.
A fixed limit in the command was rejected, as a long history takes long to check.

That was not enough. Each step that asks every copy still waited for the hung one: a minute to keep a snapshot, and another to delete it. A rollback to a point has three such steps.
Now a copy's `State` says if its disk hangs, and `ask_enough` ends a step soon after one copy of each shard has obeyed: 250 ms later for a copy that is known to hang, or else 10 s.
Drills, exports and rollbacks read such a copy last.

**Cost.** A copy that is over 10 s slower than the other misses a snapshot, and regains it.

**Later.** `promote --at` still took 22 s: 0.3 s for the history, and then two waits of 10 s. The freeze had `Reserve::release`
sync on the loop, which silenced the hung node. That is [a job now](u06-role-changes-block-the-loop.md).

**A drill** started even if every copy of a shard hung, and its reads waited. It now fails, and names the copy. A slow checkpoint looks like a hang, so it first waits 10 s for any progress.
The test is `test_no_drill_starts_where_every_copy_hangs`.

**Tests.** `SickCopy.*`, `test_going_back_does_without_a_hung_standby_disk`.
