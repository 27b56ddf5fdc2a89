# How a copy regains points

**Problem.** A rebuilt copy [regained its snapshots](regaining-snapshots.md), but no point. Replacing both disks within one window ended the history (K22).
A trusted copy could not give up its doubtful points either, as nothing would have brought them back (N71).

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Copy the other's layers | As for snapshots: each copy numbers and thins its own, and a gap between a copy's own points has no place. |
| Nameless snapshots on the shelf | The shelf has room for 500, and keeps them against a full disk. Points must be evicted by database and count towards `history.size`, which is the window's job. |
| An overlay for each, found by comparing | A view has no digests for what has changed since, so each comparison reads all later history on both copies. For 500 points that is 250 times the history. |
| An overlay for each, from the other copy's list of changes | Two copies have the same content at a point that both hold. So the list between that and the wanted point is all that differs, and each block crosses once. |

The comparison remains for a base that the other copy lacks, and for a listed range of over 256 MiB, which may be a trim of holes.

**What it broke.** A promotion to a copy's own point writes only blocks that the log has already saved for every earlier hold. A regained point also has blocks that never changed in this copy,
so going back to one first saves what it overwrites. The undone point on which it rests then keeps its layer, so the file says that this has ended, or a restart would list it again.

**No loop.** A copy that evicts a point would regain it at the next look. So it remembers the newest that it has given up, until it restarts.

**Cost.** Each copy asks the other for its points every 4 s. A rebuild copies the history inside the site. A view of the oldest regained point opens one more index for each later one.

**What is left.** A source's second copy that nothing feeds has no store once its disk is replaced, and [regains nothing](../bugs/source-snapshot-on-one-copy.md).
