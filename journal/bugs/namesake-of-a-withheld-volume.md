# A new volume was withheld for its namesake (N121)

**Found by** a tester, on 62adc705.

**How it showed.** A promotion withheld a volume. It was attached, removed and added again. `reload` exited 0, but the new volume was withheld, "as a promoted cut lacked it".

**Cause.** The epoch lists withheld volumes by name, and that list held for the whole epoch.

**Fix.** It does not hold for a name that was removed in this epoch (`group/withheld.h`). The same goes for a new shard, a restore and a carry-back.

**Test.** `Detach.ANewVolumeIsNotWithheldForItsNamesake`.
