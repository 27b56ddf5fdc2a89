# A source node cannot start on a full XFS (N59)

**Found by** the tester of guards, on 5491986c.

**How it showed.** Each start ended with "cannot listen for NBD ... No space left on device".

**Cause.** On XFS even a socket needs room. A starting node frees its reserve for that, but only a standby holds one.

**Tried.** Every other node held 1 MiB in the same file. A lab with a journal of 8 MiB then started, but the finder's script failed as before, in 2 runs of 2. By reading, a node lends that file for 15 s whenever it finds its site to be the source, so also at each start.

**Fix.** On XFS, a node of any role holds 8 MiB in a file of its own, `reserve-for-start`. A start frees only as much of it as leaves 1 MiB, so there are several starts in it.

**Cost.** 8 MiB of each XFS.

**Left.** A node needs one start with room to make that file. So an upgrade from 0.2.0 on a full XFS still fails until 1 MiB is freed.

**Test.** `test_a_source_node_starts_on_a_full_xfs`. The finder's script is right too.
