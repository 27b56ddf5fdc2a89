# A removed volume's file was still scrubbed, and what was put there later was zeroed

**Found** by a tester, with no fault. A volume was written, removed 0.2 s later, and its file reused after a minute.
Within 10 s the node had zeroed 3,072 of its 4,096 blocks.

**Cause.** A volume with records still in the journal stays open until the next reload or start. The scrub took the new
content for damage, and mended each block that should have been zeroes.

**Fix.** Such a volume only gets its last records. It is not watched, scrubbed, mended or put back.

**Test.** `SetVolumes.ARemovedVolumesFileIsThenLeftAlone`.

**Cost.** None.
