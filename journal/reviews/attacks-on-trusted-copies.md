# Attacks on trusted copies, regained points and spare checksums

A model that wrote none of these fixes (N144, N71, N4, K22, K24) read them at eaa5603d, and ran them on real processes, with volumes of 4 MiB.
Each read was compared with what had been written. Each case ran once unless a count is given. No read gave wrong bytes.

## Found

| Fault | Cause, by reading |
|---|---|
| A second copy that lacked the point of a `promote --at` kept the points and the snapshot that this discarded, and the owner regained them. 0.2.1 does so too, but spreads only the snapshot. A copy that doubts a point of 0.2.1 does the same (2 of 2). | They are ended only by a copy that goes back, not by one that gives up its image. |
| Regained points that a `promote --at` had discarded were listed again after a kill just then (1 of 2), and spread. | `regained-points` is stored only at the next watch. |
| A promoted site whose second copy had a trusted file refused a rollback (2 of 2). Stopping that copy did not help. | The undo snapshot is taken on that copy, whose comparison needs the lost site. |
| With the link down, and the standby in the operator's reach, `verify` read nothing of the local copy (2 of 2). It said so. | The standby still says that it is in step, and its failed pin ends the job. |
| A trusted copy with the right content made no point or snapshot while the other copy was down. `status` said so. | The comparison needs every copy. |

## Held

| Fix | Tried |
|---|---|
| N144 | With a dispute at the source or the standby, a rollback refused. It was right after a settlement, and after the range was written again. So were its undo and a move, on every copy. |
| N71 | Points and snapshots from before, within and after a dispute, on each copy alone. `promote --at` within a dispute. A restore during one. |
| K22 | Both disks replaced in turn, then a rollback and `promote --at` to regained points. A regained gap, promoted and restarted. A copy that missed the promotion, then a rejoin and a switchover. |
| K22, at size | A wiped copy regained 182 points within 15 s of its loss. After a restart 18 were read, in up to 0.6 s each. The oldest took about 200 more descriptors. |
| N4 | Four power cuts under writes. Then noise over the first files of checksums and one bad block, with the link down: no other block was lost. |
| K24 | A promoted site's second copy was mended of rot. |
| Upgrade | Disks of 0.2.1 with a settled dispute: their points and snapshots, a rollback, its undo, and `promote --at` within the dispute. |

Not tried: eviction or a full disk while points are regained, and a power cut aimed at a merge of checksums.

## Changed tests

A debugger put the former waits back, and varied the seed. With the fixes merged, both tests below pass seeds 1 to 24 with either wait. Both failures were traced on the build that had shown them.

| Test | Cause | Verdict |
|---|---|---|
| `Ending.ASlowDiskCostsLagAndNoPoint` | 763,888 B were unapplied, and the history is blamed only above 780,288. The set-up also counted applied records. The added second gives 973,040. | As strict; no regression |
| `Window.ADrillReadsFromThePartner…` | The partner's first point was later than the drill's. Without these fixes, seed 2 fails alike. | As strict; no regression |
| The others that these fixes and those of snapshots changed | Read only. Their set-ups reach the states that the checks assume. | As strict |
| `test_going_back_after_a_repair_serves_what_was_written` | Unchanged, but its trusted copy no longer makes the point. | By reading, it no longer shows that a repair mends a point |
