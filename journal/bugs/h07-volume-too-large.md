# H7: the group accepts a volume that ext4 cannot hold

**How it showed.** After a reload that added 16 TiB, the nodes could not take the accepted config: "File too large".

**Cause.** The rehearsal made no file.

**Fix.** Each node sizes a sparse file beside its volumes, and removes it. `EFBIG` refuses the reload.

**Test.** `Reload.ABadFileChangesNothing`. Its new case failed before.

**Left open.** Adopted files, nodes that are away and a new group are not checked. Their shard stops, and names the error.
