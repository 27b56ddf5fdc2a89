# N227: a stand-in reported a second copy's cut as the other site's

**How it showed.** Seed 11004141 of 0fab5496 `--with copy-moves`: "west reports cut 99, which was never committed". The other site had just made its first commit after a rejoin, of cut 93.

**Cause.** The fix of N205 keeps a stand-in when the standby's copies change, unless the rejoin has ended. It knew that end by the stand-in's no longer shipping to the local copy.
With `source_copies = 1` a second copy is no local copy, so the end passed for a move. The stand-in kept the second copy's last acknowledgement until the other site answered, and the status took its cut and lag. No release had this.

**Fix.** A stand-in starts again if none of the nodes that it ships to stays.

**Test.** `StandInThroughTheRejoin.NeverPassesASecondCopysCutOffAsTheOtherSites`. It passed without the fix until its link was slow enough for the second copies to stay ahead.
