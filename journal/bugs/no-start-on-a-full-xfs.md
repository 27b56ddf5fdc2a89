# A source node cannot start on a full XFS (N59)

**Found by** the tester of guards, on 5491986c.

**How it showed.** Each start ended with "cannot listen for NBD ... No space left on device".

**Cause.** On XFS even a socket needs room. A starting node frees its reserve for that, but only a standby holds one.

**Tried.** Every other node held 1 MiB in the same file. A lab with a journal of 8 MiB then started, but the finder's script failed as before, in 2 runs of 2. Why was not found.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_source_node_starts_on_a_full_xfs`, expected to fail.
