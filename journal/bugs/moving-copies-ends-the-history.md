# N146: moving both standby copies in turn ended the history, unsaid

**Found by** the promise check, on 7dbe6635.

**How it showed.** A shard's standby home moved to the next host, and then to the one after. No first copy was left, and no plan had named the points.

**Cause.** The plan looked only for snapshots, and only at the standby.

**Fix.** For each shard that loses a copy, in either site, the command asks all its copies for their points and snapshots. Whatever no copy that stays has is a removal, and needs `--yes`.
A copy that goes and cannot be asked may have anything, and the plan says that. So it does for a node that the new config lacks.

**Other routes.** Lowering `standby_copies`, or adding or removing a host or rack, gives up copies too. At a source that was the standby, such a reload could end points and snapshots without `--yes`.

**Not chosen.** Comparing how far back the copies reach, which `status` has: that misses a gap, and a database that one copy has evicted.
Listing the points in `status`: a reload polls that 50 times a second.

**Limit.** Points of one turn count as the same, as two sound copies can differ in their first.

**Tests.** `LostPast.*` and `Snapshots.AReloadNamesThoseThatItWouldEnd`.
