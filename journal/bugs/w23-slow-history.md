# W23: one large trim made both copies delete the history

**How it showed.** Saving a trim's old content filled the journal, and 2 s later the history was dropped. `status` listed nothing.

**Cause.** The rule that ends drills for a slow applier also ended the history. A failed `statvfs` counted as a full disk, too.

**Fix.** Slowness ends only views, and `status` names the wait. Every loss inside the window is a problem in `status` until the window
has passed. New layers carry it in their header, so it outlasts a restart, but for one in the seconds before the next layer.

**Tests.** `Ending.ASlowDiskCostsLagAndNoPoint` and `Ending.ALossIsReported…`. Both failed with the fix taken out.

**Cost.** The lag grows for as long as the old content takes to save, past 30 s if need be.
