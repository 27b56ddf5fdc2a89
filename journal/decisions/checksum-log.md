# Checksums wait in a log

**Problem.** On 14 cold volumes of 4 TiB, nearly every scattered page has a leaf of checksums and a parent to itself. Each checkpoint read those one at a time, wrote both twice,
and had their digests written again. It took the volumes in turn, and freed the journal only at its end. So writes stopped for 6 to 13 s (N166), and a page cost the disk 5 to 7 times its bytes.

## Where changed checksums go

Only the last was built. The others were ruled out by arithmetic.

| Option | Why not, or why |
|---|---|
| Only read ahead, and merge volumes side by side | It ends the long stops, but a page still costs five writes. It is part of what was built. |
| Keep the intents, which already name the blocks | They have no checksums for whole blocks and no twin, and a checkpoint could no longer end them. |
| Sorted runs on disk, merged level by level | Only this spares the leaf when writes are even over 56 TiB: 29 million leaves need 150 million waiting pages to share each five ways. A cold read would take a third request, or 360 MB of filters. Each run would need its own twin and healing. |
| A log for each volume | Two more syncs and descriptors for each volume, at every checkpoint. |
| One log for the store, all of it also in memory | Reads need no new path to the disk. Memory can write the log again at any time, which both compacts and mends it. |

**The limit.** The log holds a million runs, which is 4 GiB of distinct pages. Beyond that each new page has an old one merged, for one read and two writes. Sweeping in order still lets about 18 share each parent.

**Pages name the one before, and the superblock the last.** With hashes that chain forwards, a page from a failed try could pass in one twin and hide the right one in the other.

**A lost page loses the volumes' checksums.** Falling back on the tree would be worse than that: a newer block would count as bad, and be mended back to its old content, or to zeroes.

**Comparisons** lay the log over each leaf and hash that, so a copy whose checksums are in the log equals one that has merged them. Calling those leaves unknown would have sent up to 2 GB of digests.

**The allowance** of two pages a second keeps small stores on both paths. Of 16 of the simulator's seeds, 7 wrote the log ten times or more.

## Slowing writes down

Once the journal is half full and waits for the volumes, `Pacer` spreads the room that is left over the time that room has lately taken to come back. A fixed time would either throttle a
quick disk with a small journal, or let a slow one fill it. Counting only the time since the last checkpoint lets the rate fall with its square within each.
It is off while the disk is full or the journal is pinned, since whoever ends those waits acts on a full journal.
