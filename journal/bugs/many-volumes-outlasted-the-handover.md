# A shard with many volumes could not be moved

**Found by** the tester of limits, on 97ac73fe, 3 of 3 times.

**How it showed.** With 1,200 volumes and an heir whose disk takes 5 ms, `move` stopped mail for 10 to 12 s and then handed the shard back. A lost
host's mail was down for 13.5 s.

**Cause.** The heir opens its store again, which synced each volume's file in turn. A checkpoint that is in no hurry does the same with those that were
written to.

**Fix.** The store syncs the files that it already knows 32 at a time, once all are open. A local copy's checkpoints sync 16 at a time. The syncs are
not skipped, since a repair or an operator may have written to a file without one.

**Test.** `ManyVolumes.AreSyncedSideBySideAsTheStoreOpens`.

**Left.** The leader still takes a shard back after a fixed 8 s, whatever progress its heir makes.
