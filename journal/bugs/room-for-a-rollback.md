# A rollback's room is counted, and not set aside

**Found by** reading, when the rollback was built.

**How it could show.** Writes between the plan and the halt, or another program, use up the room that the plan saw. The standby then waits.

**What holds.** The rollback measures again once the engines have stopped, and refuses before it changes a volume. No other rollback or new snapshot gets
that room. Views, points and older snapshots give way to its writes.

**Left.** Another program can still fill the disk. The standby then waits as on any full disk, and the rollback can be finished once there is space. A file that holds the room
was not tried. The history would take it for a shortage and drop points, unless each check of the free space knew of it.

**Tests.** `Rollback.IsRefusedIfWhatWasWrittenSinceItsPlanLeavesNoRoom`, `Rollback.RoomIsPromisedToOneAtATime`.
