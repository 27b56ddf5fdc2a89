# How a copy regains a snapshot

**Problem.** A snapshot is a hold on one copy's undo log, and a moment that has passed cannot gain a hold. So a rebuilt copy had none of the older snapshots,
and replacing both disks in turn ended them all.

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Warn | The operator can then never replace the second disk. |
| Copy the other's layers, as kept cuts are borrowed | Both copies must stop at one cut, while the tidier changes the files. Layers are numbered and chained by each copy, so a snapshot that lies between a copy's own has no place. It cannot work at a source. |
| Copy each snapshot whole | Too much space |
| An overlay on a hold of the copy's own | The copies need share no cut, no role and no numbering. The comparer finds what differs, and a view reads the overlay as one more span. |

Each snapshot rests on the next later one, so 30 nightly snapshots take about 30 days of changes, and not 465. That is by reasoning, and was not measured.

**What it broke.** Layers were in the order of their cuts, and three things relied on that. A promotion that went back saved nothing, as every snapshot that
outlived it had all that it overwrote. The list of changes refused a later layer. A full disk took the lowest layer for the oldest snapshot.

**Cost.** A block of the newest overlay that is overwritten later is saved once more for the base. At first an overlay stayed whole while an older snapshot rested on it, [which was a bug](../bugs/rebuilt-copy-keeps-deleted-snapshots.md).
An interrupted snapshot begins anew. A copy with snapshots sends one small request every 2 s.

**Points** are [regained in the same way](regaining-points.md).

**Lists of changes.** Without its list, the next backup copied everything. Such a snapshot has no content to compare. So the copy compares its present with the other's, and adds the other's list up to there.
Whatever differs between the snapshot and its present is in one of the two. The list is in memory meanwhile, at 4 to 8 bytes an extent.
