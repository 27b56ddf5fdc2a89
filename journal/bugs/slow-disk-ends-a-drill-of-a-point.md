# On a slow disk, a drill of a kept point ended as it began

**Found by** rerunning an earlier tester's script, on 5491986c.

**How it showed.** In 6 of 27 runs, after a large trim on a slow disk, `drill start --at` exited 0, and the drill then failed a read and refused clients.

**Cause.** `Keeper::yield_time` ended every view once the applier had been behind for 2 s. It did not ask whether that would save anything, and its count stayed full while there was
no view. So a drill that began in a backlog ended within 250 ms, though the history needed all the same old content.

**Fix.** A view ends only after 2 s in which old content was saved for views alone (`UndoLog::saves_more_for`). While there is a view, a long save now pauses each second at a standby too,
so that reads get their turn.

**Cost.** Such a save takes a tenth longer. The reads of a drill of a point take turns with a lagging applier, as those of a snapshot do.

**Tests.** `SlowDisk.EndsADrillOnlyIfOldContentIsSavedForItAlone`.
