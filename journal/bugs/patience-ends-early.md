# K54: a host 30 ms from its leader was part of no patient cut

**Found by** the simulator: with a read every 8 ms, the whole image stood for 32 s.

**Cause.** Any complete cut ends a member's patience, since the long hold is then needless. But the last cut from before the announcement is numbered without the laggard.
At about 30 ms its outcome arrives just after the member has opened the patient cut. The retry comes 1 s later, which is in step with both the period and the reads.

**Fix.** Only a cut from after the announcement ends the patience. Those wait for the laggard.

**Test.** `BadPaths.AnUnmirroredHostWhoseNetworkAdds30MillisecondsMissesNoPatientCut`. Without the fix the lag passed 25 s.
