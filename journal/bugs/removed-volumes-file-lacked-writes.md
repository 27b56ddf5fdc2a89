# A reload that removed a volume ended while its file lacked answered writes (N348)

**Found by** the tester of the fixes, on real processes. 0.3.0 has it too.

**How it showed.** After a burst to a slow adopted volume, `reload --yes` exited with 0 while the file lacked up to 9,003 of 12,000 pages. It was whole 50 s later.

**Cause.** A reload waited for the files of a shard that it removed, but not for those of a shard that only lost a volume.

**Fix.** It waits for both, before anything changes.

**Cost.** Such a reload waits for the shard's next checkpoint, and is refused if that takes over a minute.

**Test.** `RemovedVolume.HasEveryAnsweredWriteInItsFileWhenTheReloadEnds`.
