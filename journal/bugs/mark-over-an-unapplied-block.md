# N152: a mark seemed to cost a copy its good block

**Found by** seed 3198 `--with rollback` on 7dbe6635.

**How it showed.** "A mark has cost east-1 its good copy of s0.data at 0." A block had rotted at the source, a rollback overwrote it, and the cycle that was open saved a mark in its place.

**Cause.** The oracle's. It looked for the good block in the volume's file and in `before-marks`. The copy had committed that block 0.9 s earlier and had not yet put it in place.
With the report turned off, the same run had the good block in the file 0.1 s later on that copy, and 1.3 s later on the other. The store had filled the mark in from it. The run then passed.

The check was also too weak. It looked only at the commit that first had the mark, when the mark has seldom been applied, so the block was still in the file whatever the applier went on to do.

**Fix.** `MarkWatch` remembers the good block for as long as the mark is there, and looks for it at every commit from when the mark is in the volume or in staging.

**Not chosen.** To search the journal for the block's bytes. Old records stay in the ring long after they count, and a block may come from several.

**Tests.** `Marks.*`.
