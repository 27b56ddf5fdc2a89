# A long backlog delayed a handover

**Found by** the design review, and shown by the tester of limits. With disks of 5 ms and 900 pieces in a tail, a lost host's databases were down for 16 to 20 s.

**Cause.** A fence synced every piece of the tail, one after another. The neighbour's other tails, and its probe of the disk, waited on the same worker.

**Fix.** Pieces are synced in the background, 16 at a time, once that many have been written. A fence syncs the rest side by side. The background syncs have a worker of their own,
since a slow one would else keep new pieces in memory until the neighbour complained. A sync that fails makes the neighbour complain, and fails every later fence of that tail.

To sync side by side at the fence alone would still grow with the backlog: a node with many tails has small pieces, and tens of thousands of them.

**Test.** `LongOutage.AFenceTouchesFewPiecesOfALongTail`. The tester's host was then down for 6.5 s.

**Cost.** One sync for each piece of a backlog, which is up to 4 MiB.
