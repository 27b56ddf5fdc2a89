# W29: an unmirrored source disk from the last moment passes as current (open)

**How it shows.** A copy of the disk lacks only writes that no peer has heard of yet, which is the last 5 ms. The node serves
without them. `ASourceDiskFromTheLastMomentDoesNotPassAsCurrent` in `tests/known_bugs` shows it.

**Why it stays.** Such a disk is, byte for byte, one that lost power before those writes. Only something off the disk can tell
the two apart, and it must hear of each write before that is answered. That wait is a mirror, and a mirrored shard has no such
gap. A shard that waited so even when it has no neighbour would take no writes while they are away, against P4.
