# L5: a wall clock that was wrong for a second deleted the history

**How it showed.** In the simulator, both standby nodes were 2 h ahead for 1 s, with a window of 1 h. Of 15 points 2 were left, and status had no problem.

**Cause.** `Window::expire` compared one reading of the wall clock with each point's date.

**Fix.** A point ends only if the wall clock *and* the times of the cuts after it both span the window. Between two leaders' terms the cuts'
times cannot be compared, so the dates count there, for one interval at most. A history thus outlasts its window while no cut comes.

**Siblings.** A point made during that second was dated 2 h ahead. It stopped all expiry, and since listed dates rise, every later point was
listed 2 h late. With a clock that was behind, a time named points that held later writes. Expiry now takes any later point's date too,
and `Timetable::dates_ms` redates points whose distance from the cuts' times leaves that of their neighbours and comes back.

**Not chosen.** The standby's boot clock: it does not outlast a reboot. The median distance in a term: drift adds minutes in a month.
A step that never comes back cannot be told from a correction, so its dates stay; a cut's number names those points.

**Tests.** `WrongWall.CostsNoPointAndMisdatesNone`, `Reach.APointThatWasDatedInTheFutureStillExpires`.
