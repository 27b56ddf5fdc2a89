# A handover waited for the leader's next look

**How it showed.** A change to the mirrors' timing failed `HandoverTime.CountsFromTheLastSignOfLife`. With `move_after` at 15 s, six seeds handed over after 15.0 s twice, and after 15.5 s four times.

**Cause.** The leader's tick of 25 ms began only once a handover was due. Until then it looked every 500 ms. The test's seed had happened to look just after the time.

**Fix.** It also ticks in the last second before.

**Test.** That one, unchanged.
