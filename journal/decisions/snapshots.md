# Snapshots, and one undo log

## The problem

Three things saved overwritten content, each for itself: a view (a drill or a verify) into a nameless file, the history into a layer for each point, and
a kept cut into its own layer. A drill beside a history saved every block twice. None could be a 30-day snapshot:

- A view died with its process, and took 80 bytes of memory for each range. Going back indexed every layer since into the same memory.
- The history dropped only its oldest layer, for all volumes at once. Pinning one point would have kept every later version of every block.
- All of it belonged to one epoch and to the standby's role.

## Options

Only the last was built. The figures of the others are reckoned, for a day's history of 500 points and 30 nightly snapshots.

| Option | Outcome |
|---|---|
| A file for each snapshot, as kept cuts have | A block that no snapshot has saved yet is written 30 times, and mail mostly writes such blocks. |
| Sparse files at the volume's offsets, with the file system as the index | A sync for each volume in each step, and scattered writes in place of one append. |
| One paged index in a scratch file, as staging has | Every start, or first read, must list every layer. Listing had taken 7.2 s for 100,000 pages on a slow disk. |
| Sorted layers that are merged by copying | Freeing space needs as much again, just when the disk is full, and content is copied about log n times. |
| **Append-only layers, an immutable B-tree for each, merging only the trees, and punching holes** | Chosen. Content is written once. A tree is 1.4% of it. |

The price: a read 500 points back looks into 500 trees, and punching single blocks fragments free space. Neither was measured.

## What keeps it right

**The files say what they are good for.** A first plan had a catalog of live points, to be made durable before each eviction. That needs space on a full
disk, and an order between two files. Instead each span names, for each volume, the newest moment that it serves. A start takes up whatever is whole by that,
so a crash can bring a deleted thing back, but only as it was. The same ends what `promote --at` undoes: one new layer with a lower base.

**A rollback needs no change to the log.** All that it overwrites was saved for the earlier moments already, and the lists of changes only get longer.

**The log owns the holds.** Releasing one in its destructor was the first idea. But the applier's worker still runs while a node shuts down, and would have seen no holds and deleted everything.

**Changed blocks are the trees' keys** between two holds, so they need no recorder of their own. A repair is recorded with the repaired bytes.

Kept cuts still have a saver of their own, on the same `Layer`. They are lent between copies at no local journal position, are used up from the end to make room,
and may never be given up. Moving what a promotion depends on was not attempted.

## Who pays

| Rule for a history that is too large | Why not |
|---|---|
| The database that takes most | A busy one at 60% loses points to a flood that has reached 40%. |
| The one that grows now | After a flood has filled it, the next trickle pays. |
| The one with the costliest interval | A small database's one burst pays for a slow flood. |
| **The same, among those over an even share** | Chosen. |

On a full disk the first version ended a snapshot every 250 ms while the applier wanted space. Another program that filled the disk for seconds
would have ended them all. Cuts are committed while the journal has room, so now they end only if old content is what grows, or a journal is half full.
That now holds only for [expendable ones](snapshots-on-a-full-disk.md).

## Measured

A shared machine at a load average of 200, tmpfs, one shard and one copy, a 64 MiB journal, one run. A full 1 GiB volume is overwritten in random 16 KiB writes.

| After | The log, MiB | The standby's anonymous memory, MB | Its processor time for that step, s |
|---|---|---|---|
| 256 MiB with no snapshot | 0 | 153 | 2.8 |
| A snapshot, and 256 MiB | 260 | 213 | 3.6 |
| 512 MiB | 519 | 215 | 2.6 |
| 768 MiB | 779 | 217 | 2.8 |
| 1 GiB | 1,039 | 217 | 3.0 |
| The first 256 MiB again | 1,039 | 217 | 1.1 |

`create` took 0.37, 0.15 and 0.08 s. `nbdcopy` read the gigabyte, all from the log, in 1.4 s. For the lag, alternate `tidemark-lab bench steady` with and
without `--snapshot-every 5s --set history.window=10s --set history.interval=2s`. Four such pairs, at 4 hosts and 5,000 writes a second for 20 s, with that load average:

| | Lag p50, ms | Lag p99, ms |
|---|---|---|
| Without | 70, 74, 91, 82 | 123, 298, 277, 520 |
| With | 75, 80, 94, 74 | 222, 273, 495, 164 |

The p99 varies far too much there to show a cost of a tenth.

## What went wrong on the way

- A volume that had been removed and added again counted as evicted from earlier points. Those became partial, so a time named a still earlier point, and a drill showed older mail than was asked for.
- A promotion waited for the applier, which was saving a large trim from a slow disk: it had not ended after 61 s. It used to drop the history first. Now the save is interrupted, and goes on afterwards.
- A failed write while the last layer was recovered dropped the log. Now the shard fails to open, as it does for its journal.
- `trust-volume-` and a graft change a store unseen. The first would have shown other bytes, and the second lost every snapshot at a handover. Layers and points now record both.
- Repeating an interrupted `create` deleted one that was still running, in 1 of 5 tries. A copy now says whether its maker is connected.
- Each epoch numbers its cuts anew, so `--at CUT` could name two points once they outlasted a switchover. It now refuses.

## Open

A copy that missed a snapshot never gets it. No snapshot can be made of the whole image while there are two, unless the history has that point.
