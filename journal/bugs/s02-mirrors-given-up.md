# S2, R4i: by default, mirrors were given up for being slow

**Found by** the review of wrong answers, and the redesign's own figures: at 20,000 writes a second, 0 or 1 of 60 shards was mirrored.
A crash then stalled the whole image.

**Cause.** `"auto"` put the 1 ms first. It dropped neighbours with a round trip over 0.7 ms, and mirrors that slowed 0.5% of writes.

**Fix.** Both judgements are deleted, with the rehearsal and its rests. `"auto"` differs from `"on"` only in a site of two.

**Tests.** `Mirrors.StayOnASlowNetwork` and `AutoMirrors.StayWhenNeighboursAreOftenLate…`. They replace two tests that
asserted the opposite under the same faults, and passed before the fix.

**Cost.** The default now costs what `"on"` did; [takeover.md](../decisions/takeover.md) has those runs. It was not measured
again, since the machine was never quiet. On a slow network every write waits for a round trip.
