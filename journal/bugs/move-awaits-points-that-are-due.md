# A move waited for good for points that its joiner had given up

**Found by** seeds 610000987, 610001094 and 610002394 of release 0.3.0.

**How it showed.** At a source, a move said "has yet to get the points of the history", and never ended.

**Cause.** There a point ends by each copy's own clocks. The joiner or the stayer had let the points go, and so would not regain them. Another copy, whose wall clock was behind, still had one, and the leader compared dates.

**Fix.** A joiner says that it has given points up, and [judges the leaver's past itself](../decisions/one-rule-for-the-past.md).

**Test.** `HandingOn.AMoveDoesNotAwaitPointsThatOnlyASlowClockKeeps`.
