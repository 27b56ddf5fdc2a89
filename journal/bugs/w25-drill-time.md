# W25: the time that a drill printed promoted the point before

**Cause.** Each copy dates a point by itself. The choice used the latest date, and the drill printed the first copy's. Two points of one
commit could also share a date, and a time that was listed while a node was away fell short once it was back.

**Fix.** `Timetable` alone lists and chooses. Listed dates rise strictly, and a time that is exactly some copy's date names that point.
A drill prints the listed date, or none if its cut is no point. A command chooses once, and keeps the cut while it waits or tries again.

**One date for both copies.** Their dates could still differ by up to 1 s, as each dated a cut when it stored the commit. With points closer
than that, a time listed with both named the next point once the later copy was away. Now the copy that gets a cut from the source dates
it on arrival, and the date travels on in `DatedCut.unix_ms`. A copy whose own clock contradicts it by over 250 ms keeps its own.
No test fails without that field. It stays: in the run below, the slow copy gave each cut the very date that its partner did.

## A slow copy's points

**Cause**, seen in a dump of each copy's points. In each interval a copy makes a point of the first cut that it gets. The healthy copy had 250, 270, 290 and 310.
The slow one had skipped cuts, and had 130, 284, 292 and 310. All were listed. With the slow one dead, the times of 284 and 292 gave 270 and 290,
and the healthy copy had no gap that could tell of them.

**Fix.** Only the first point of an interval is listed. A later one's own date still names it. If a copy is silent, a time in whole
milliseconds is also refused when the next point is not the first cut of the next interval, which the silent copy may hold.
That is judged from the cuts' numbers, as if they had come evenly: a change of the cut period at that moment can cause or hide a refusal.

**Tests.** `UnevenPoints.*`, whose first failed before, and `Timetable.RefusesATime…`.

**What a time cannot do.** While the healthy copy is away, 284 and 292 are listed, as they are all there is. If it returns and the slow one leaves, their times give 270 and 290.
So `--at` takes a cut's number, which names its point or is refused: `UnevenPoints.ANumberNamesItsPointOrNone…`. The healthy copy cannot tell such a time from any other. Refusing every unlisted time in milliseconds
while a copy is silent would end it, but scripts pass such times, and would then fail with one node missing.

**Not chosen.** Refusing a time with two close points while a copy is silent: at an interval of 1 s that is a fair share of all times.
The source's wall clock: the standby's expires the points.

**Still apart** are the dates of a cut that both copies got from the source itself, and those of nodes whose clocks disagree. The point that
is taken then still holds no write from after the time, and the command prints its cut.

**Tests** of the first fix: `Points.EachListedTime…` and `Points.ATimeThatWasListed…`. Both failed with the fix taken out.

**Cost.** One field in a batch's note, which other builds pass over.
