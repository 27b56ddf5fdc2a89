# N272: a returned copy was deleted with the only points, and its snapshots stayed hidden

**Found by** the tester who followed up the others' leads, on real processes.

**How it showed.** One standby node was down for a while. The other was then lost, and its copy rebuilt. When it returned, its copy was deleted with points that no other had. If it alone had a snapshot, it stayed for good, and nothing could read that.

**Cause.** An old copy compared only the ids of snapshots, and served nothing.

**Fix.** It is opened with no role, and offers its past to the members: [one rule](../decisions/one-rule-for-the-past.md). That holds for a copy that stays for its salvage too.

**Cost.** An old copy with a past is opened once, and stays for some seconds longer.

**Test.** `HandingOn.AReturnedCopyGivesTheSnapshotAndPointsThatOnlyItHas`.
