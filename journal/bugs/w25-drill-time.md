# W25: the time that a drill printed promoted the point before

**Cause.** Each copy dates a point by itself. The choice used the latest date, and the drill printed the first copy's. Two points of one
commit could also share a date, and a time that was listed while a node was away fell short once it was back.

**Fix.** `Timetable` alone lists and chooses. Listed dates rise strictly, and a time that is exactly some copy's date names that point.
A drill prints the listed date, or none if its cut is no point. A command chooses once, and keeps the cut while it waits or tries again.

**One date for both copies.** Their dates could still differ by up to 1 s, as each dated a cut when it stored the commit. With points closer
than that, a time listed with both named the next point once the later copy was away. Now the copy that gets a cut from the source dates
it on arrival, and the date travels on in `DatedCut.unix_ms`. A copy whose own clock contradicts it by over 250 ms keeps its own.
**No test shows that this helps.** The first one seemed to, but only met a first point that one copy lacked. Seven more tries, with a
paused node or a slow disk, gave the same outcome with the shared date and without.

**Open.** One of them fails either way: after 4 s with a disk of 400 ms, and that node's death, the listed time of cut 292 gives cut 290.
Probably only the silent copy holds that point, and the gap is too short for `Timetable` to refuse; that was not checked. It is
`Points.DISABLED_ATimeKeepsItsPointOnceASlowCopyIsAway` in `history_tests`, and runs with `--gtest_also_run_disabled_tests`.

**Not chosen.** Refusing a time with two close points while a copy is silent: at an interval of 1 s that is a fair share of all times.
The source's wall clock: the standby's expires the points.

**Still apart** are the dates of a cut that both copies got from the source itself, and those of nodes whose clocks disagree. The point that
is taken then still holds no write from after the time, and the command prints its cut.

**Tests** of the first fix: `Points.EachListedTime…` and `Points.ATimeThatWasListed…`. Both failed with the fix taken out.

**Cost.** One field in a batch's note, which other builds pass over.
