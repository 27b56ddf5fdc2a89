# Three seconds of a full disk ended the oldest snapshot

**Found by** the tester of snapshots; see [the attacks](../reviews/attacks-on-snapshots.md).

**How it showed.** Another program filled a standby's disk for 3 s, under load.

**Cause.** A snapshot gave way as soon as the applier waited for space with its journal half full, whatever had taken the space.

**Fix.** Unless old content took most of the space, or the other copy says that it keeps the snapshot and has room, a snapshot gives way only after 10 s of such need. A copy that has dropped one
[regains it](../decisions/regaining-snapshots.md) once there is room, so it is lost only if both disks stay full. Waiting in every case was rejected:
a flood would then take the last bytes, which freeing part of a layer needs.
A first attempt also waited while the other copy was well. `GivesWayOnlyOnAFullDiskAndAfterAWarning` then failed: the copy had fallen so far behind that it asked for more room than the snapshot freed.

**Cost.** While the last copy waits, the recovery point can fall 10 s further behind. At a source that has snapshots, writes can wait that long.

**Test.** `Snapshots.OutlastsSomeSecondsOfFullDisksUnderLoad`.
