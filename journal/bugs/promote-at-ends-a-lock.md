# N273: `promote --at` ended a locked snapshot, or left no site serving

**Found by** the tester of backups, on real processes.

**How it showed.** One standby node had missed a locked snapshot. `promote --at` took that copy, and the other then ended the snapshot. If the first regained it during the command, the source was fenced and neither copy would go back.

**Cause.** One copy's pledge outweighed the other's refusal. A pledge did not stop a regaining, and ending what a promotion undid ignored locks.

**Fix.** The command refuses if any copy that answers has a later lock, or has heard of one. A pledge looks again after its check, and stops all regaining.
A lock that is not confirmed yet counts too. If only a silent copy has the snapshot, the promotion goes ahead, and the snapshot is regained from it and lasts as long as its lock.

**Cost.** One more question to each copy.

**Tests.** `GoingBack.IsRefused*` and `GoingBack.LeavesALockedSnapshotOfASilentCopyToBeRegained`.
