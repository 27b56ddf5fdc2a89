# A copy whose pledged history was deleted held a promotion up for good

**Found by** CI, in `test_with_no_history_left_the_volumes_are_withheld_as_they_are`.

**How it showed.** `promote --at` had checked the history, and the folder `history` was then deleted. One copy logged "waiting to try again: cannot open …/history/new" each minute.
Every later `promote`, also with `--without-history`, waited for that node and exited 1 with `node-silent`. Only a restart of the node ended that.

**Cause.** While a history is pledged to a promotion, the recorder makes the applier wait after any failure, rather than give the history up. A copy that still had to begin a layer
could not make the file, so it never applied its last cut. The pledge did not run out either, since only a new cut looks at that. Most runs passed because each layer had begun by then.

**Fix.** A pledge does not hold against a missing file or folder, as it already did not at a start. The copy then gives up its history, and goes on as one that cannot go back.
A rollback cannot take that for an empty history, since `Rewind` refuses a hold that has ended. Other failures of the disk still make the copy wait, and its log names them.

**Test.** `PromotedOwner.APledgeOfADestroyedHistoryHoldsNoCopyUp` fails with the same `node-silent` without the fix.
The system tests now rename the folder before they delete it, since deleting it in place could race the node's new layer.

**Cost.** None.
