# H7: the group accepts a volume that ext4 cannot hold

**How it showed.** After a reload that added 16 TiB, the nodes could not take the accepted config: "File too large".

**Cause.** The rehearsal made no file.

**Fix.** Each node sizes a sparse file beside its volumes, and removes it. `EFBIG` refuses the reload.

**Test.** `Reload.ABadFileChangesNothing`. Its new case failed before.

**Adopted files** that must grow get the same try, as `PATH.size-probe`, where the node may make that.
`test_a_reload_refuses_an_adopted_file_that_its_file_system_cannot_hold` failed on 637f221.

**Left open.** Nodes that are away and a new group are not checked, as their disks cannot be asked. Their shard stops, and names the error.
