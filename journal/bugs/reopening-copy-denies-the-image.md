# During a reload, the standby said for 0.1 s that it had no image

**Found by** the audit (seed 2) under slow syncs, on f0cbeae, in one report of one run. Status was CRITICAL, with `promotable` false and no problem.

**Cause.** A copy that is being opened again repeats what it last said, but only for the record that it knew. In that moment a commit left
its shard behind. No word applied, so the copy said nothing, which passed for "no image".

**Fix.** Wherever no word applies, the copy now says that it is still being opened, as it already did after 5 s. `promotable` is then null.

**Test.** `LastWordsOfACopy.GiveWayToDoubtOnceACommitLeavesItBehind` failed without the fix.
