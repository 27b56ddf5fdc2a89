# One hung standby disk hung `promote --at` and `rollback`

**Found by** the tester of backups, on 5491986c.

**How it showed.** Neither command had ended after 90 s, though the other copy was sound.

**Cause.** Both waited for as long as the copy's node answered, and its loop answers with a hung disk.

**Fix.** A copy fails the check of its history, and the measuring for a rollback, once that has made no progress for 10 s. The command then takes the other copy.
A fixed limit in the command was rejected, as a long history takes long to check.

**Cost.** Each such step waits those 10 s. A disk that stalls for longer is passed over, or named if it is the only one.

**Test.** `Pledge.DoesNotWaitForACopyWhoseDiskHangs`.

**Not done.** A drill and `snapshot exports` still prefer a shard's home, even if its disk hangs.
