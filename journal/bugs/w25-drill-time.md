# W25: the time that a drill printed promoted the point before

**Cause.** Each copy dates a point by itself. The choice used the latest date, and the drill printed the first copy's. Two points of one
commit could also share a date, and a time that was listed while a node was away fell short once it was back.

**Fix.** `Timetable` alone lists and chooses. Listed dates rise strictly, and a time that is exactly some copy's date names that point.
A drill prints the listed date, or none if its cut is no point. A command chooses once, and keeps the cut while it waits or tries again.

**Not mended.** Two copies' dates can differ by up to 1 s. With points closer than that, a time listed with both copies can name the next
point once the later-dating copy is away. That point still holds no write from after the time, and the command prints its cut.
One date for all would have to come from the source's leader, in every cut.

**Tests.** `Points.EachListedTime…` and `Points.ATimeThatWasListed…`. Both failed with the fix taken out.

**Cost.** None.
