# On a rebuilt copy, deleting a snapshot freed nothing (N119)

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** Both standby disks were replaced in turn, and regained a small snapshot and a later one of 150 MiB. Deleting the large one freed
nothing, and `snapshot list` counted that space nowhere. More writes then ended the small one on both copies, for lack of room.

**Cause.** A regained snapshot rests on the next later one's overlay, and an overlay was only ever removed whole.

**Fix.** `undo/overlay_sweep` punches holes wherever no remaining snapshot reads: in volumes that none has, and under their own overlays.
It goes by the list of snapshots as last stored too, so a crash cannot bring back a snapshot with holes. What remains counts in the size of the snapshot that rests on it.

**Not chosen.** Regaining the older snapshot anew needs the other copy, and room for a second overlay on a disk that is short.
Thinning the index too would change the lists of changes.

**Cost.** An ended snapshot's index stays, at 56 bytes a block. Each start sweeps again, to count.

**Test.** `Regained.DeletingOneFreesWhatNoOlderOneReads`.
