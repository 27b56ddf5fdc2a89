# A restore at the source silently ends a drill

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** After `restore --yes`, that shard's drill gave I/O errors and its writes were gone. `drill status` said that it ran, with no
problem.

**Cause.** By reading: the new layout reopens the standby's copy, with a new `history::HistoryService`, which has neither the drill nor the reason for its
end.

**Fix.** A copy keeps its role for any layout with the same volumes, births and present sizes. Before, it did so only for one that differed in its restores.
That also spares a drill at the end of a new volume's first copy, and at an `attach`. A shard that lacks its part of a drill for no stated reason, as after a restart, is
now a problem in `drill status`.

**A size that changes** at the standby still ends the drill, with a reason. A reload's plan said so, but not that of a restore whose image lacks a growth (N80). It now does, and needs `--yes`
if the drill was written to: `test_the_plan_of_a_restore_names_the_drill_that_it_ends`. To spare the drill, the copy would have to take new volumes without opening its store again,
on which what a rejoin sets aside depends.

**Tests.** `test_a_drill_outlasts_a_restore_at_the_source`, `LastingDrill.OutlastsTheEndOfANewVolumesFirstCopy`, `LastingDrill.ThePartThatARestartHasEndedIsAProblem`.
