# A drill mixed two moments when a left-behind host returned (N270)

**Found by** the tester who checked the record of clients' requests, on real processes.

**How it showed.** `drill start` exited with 0 "at cut N", but the volumes held thousands of later writes, and lacked earlier ones.

**Cause.** A view of the whole image is the present plus the layer that was kept for that cut. The layer is indexed only once the applier has reached the present.
If a commit ended the two images first, the applier went on without saving old content, and the incomplete layer was indexed all the same.

**Fix.** Everything that goes back by a kept layer gets its files from one function: a drill, a regained point, a restore's partings and a promotion. That now fails unless the applier
still saves each wanted volume. This covers a second route, where the cut stays but only for the databases that have parted.

A third route was found by reading. While a drill holds commits back, the whole image's cut can be later than the present, and the view showed the earlier cut under the later name. It now waits for the later.

**The new check found a fourth, in a promotion (N343).** If a database had parted at the whole image's own cut, `promote --image whole` listed that cut twice, and the second entry narrowed what was saved
to that database. Records that the applier had yet to apply to the shard's other volumes would have stayed in the promoted image. A restart in that state opened the layer twice. The first entry now counts.
That was seen in a simulated run whose applier had caught up, so the wrong image itself is by reading.

**Cost.** A drill that starts in that moment is refused, and has to be started again. Keeping the layer until its readers are done would have let a drill hold up the applier on a full disk.

**Test.** `KeptCut.*`. The scenario `Drill.ShowsOneCutOrIsRefused…` showed the mix on 0.3.0 at one moment of fifteen. Since the applier changed, none of sixty meets the refusal, so only the first tests hold the fix. `TwoImages.TheWholeImageHasADatabaseOfOneMomentThoughItsHostWasDetachedLater` fails at the check without the fourth fix. The third route has none.
