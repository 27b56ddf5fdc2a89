# A rollback past a growth erased data that its plan did not count

**Found by** the tester of backups.

**How it showed.** A volume grew from 8 to 200 MiB and was filled. A rollback to a snapshot from before said that 0 bytes differ, zeroed 192 MiB,
and filled the standby, which dropped the undo snapshot.

**Cause.** The plan compared each volume only up to its size in the snapshot. `finish` zeroes the rest.

**Fix.** The plan asks the source how much data lies beyond that size (`count`), before the engines stop and again after. It is part of what differs,
of the room that is reserved and of `moved_bytes`, and the plan names the volume.

**Rejected.** Counting at the standby, beside the comparison: the snapshot's view has no volume that was added since, and a backlog hides writes from it.

**Cost.** A block device has no holes, so all of its growth counts as data, and the rollback asks for more room than it will use.

**Test.** `RollbackOverlap.WhatWasWrittenToAGrownPartCountsAndNeedsRoom`, which failed without the fix.
