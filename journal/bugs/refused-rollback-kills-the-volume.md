# A refused rollback left a volume dead

**Found by** the reviewer of the design.

**How it showed.** A rollback of a database in its first copy said "nothing was changed". No client could use the volume afterwards, and the copy never ended.

**Cause.** `halt` withdrew every export of the volume, also the copier's, through which all later clients go.

**Fix.** `ServedVolumes::withdraw` starts the copier again, and the zeroing of a growth that it has cut short. A restore and a renaming both use it.

**Test.** `RollbackOverlap.ARefusalLeavesAVolumeInItsFirstCopyWorking`, which failed without the fix. The growth has no test.
