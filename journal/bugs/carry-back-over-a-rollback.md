# A rejoin carried a database back over its rollback

**Found by** the reviewer of the design, by reading.

**Cause.** A withheld volume stayed among those that may be carried back until it was attached.

**Fix.** A rollback takes it off that list as it begins. `rejoin` then refuses, as for any database that may have changed since the promotion, and
goes on once it is attached. The old site's content becomes salvage.

**Test.** `RollbackOverlap.NoRejoinCarriesADatabaseBackOverIt`, which failed without the fix.
