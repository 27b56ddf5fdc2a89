# W32: two clock faults that cancel give a wrong cut (open)

**Found by** the simulator, with `upset-clock-often`.

**Why no check can mend it.** A node vouches for a cut from an exchange with the leader before it, one after it, and its own
clock's readings at the requests between. Let its clock jump by *d* after the first exchange, and by *-d* before the second.
Every reading is then one that a sound clock gives in a run where those requests came *d* later. In that run the cut is right,
and in this one it is wrong. The node sees the same in both, so any rule that passes the one passes the other.
More exchanges shorten the gap that both faults must fit in, and never close it. The wall clock is derived from the same counter.

**What would.** A cut that uses no clock: every node holds its replies until it has heard that all have marked. That was
[built and measured](../barrier-cut.md). Within the 2 ms it completed 0.7% of its cuts on 60 machines, and the lag's p99 was 15 s.
So this is no proof that nothing fits the 2 ms. It shows that clocks cannot, and that the one method without them did not.

**Left.** It is an assumption in docs/concepts.md. `test_clock_faults_that_cancel_give_no_wrong_cut` is expected to fail.
