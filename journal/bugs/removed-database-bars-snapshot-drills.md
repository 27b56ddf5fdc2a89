# Removing any database barred every earlier snapshot from drills

**Found by** the tester of backups, on 5491986c.

**How it showed.** `drill start --snapshot` refused with "lacks volume db001.data, which was removed since", though another database was wanted.

**Cause.** The command demanded the whole snapshot. A shard that had dropped it, or did not answer, had the same effect.

**Fix.** The drill shows what the snapshot still has, and names the rest.

**Cost.** None.

**Test.** `Snapshots.ADrillShowsWhatIsLeftOfIt`.
