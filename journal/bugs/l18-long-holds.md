# L18: `long_holds` stayed 0 while replies were held for up to 8 ms

**How it showed.** On 15 virtual machines whose cores were stolen, 2 to 113 holds a run passed 2 ms. The counter and its alert showed none.

**Cause.** `Holds::add` counted the length that it planned. A late timer was not in that, and a hold that ended early was.

**Fix.** A hold is counted as it ends, by its true length. The problem in `status` names a wide clock bound as its cause, so it is kept for holds that
were both planned and seen to be long.

**Test.** `Cuts.AHoldThatALateTimerMakesLongIsCounted`.
