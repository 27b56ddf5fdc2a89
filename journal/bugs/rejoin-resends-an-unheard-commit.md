# A rejoin sends again what the old source did not hear was committed (N97, open)

**Found by** `test_rejoin_sends_only_what_either_site_changed`, which failed once on an overloaded machine: 14.8 MB crossed, where 9.3 are allowed. No byte was wrong.

**Cause.** `rejoin/remains.cc` lists all since the last commit that the deposed site knew of. In that run the standby's etcd stalled until about when the link was cut.
Forcing the source to miss the commit sent 15.2 MB, against 4.0 in the control, on programs from before this release's rejoin fixes.

**Not fixed.** No small, safe change was found.
Leaving out the chain's sets that end before the promoted cut would not do: `Remains` applies the whole journal into one set when the node is
fenced, and learns where that cut lay only later. A fix needs that position at the fence, and an exact boundary in what was spooled.
