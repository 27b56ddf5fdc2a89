# H7: the group accepts a volume that ext4 cannot hold

**How it showed.** After a reload that added 16 TiB, the nodes could not take the accepted config: "File too large".

**Cause.** The rehearsal made no file.

**Fix.** Each node sizes a sparse file beside its volumes, and removes it. `EFBIG` refuses the reload.

**Test.** `Reload.ABadFileChangesNothing`. Its new case failed before.

**Adopted files** that must grow get the same try, as `PATH.size-probe`, where the node may make that.
`test_a_reload_refuses_an_adopted_file_that_its_file_system_cannot_hold` failed on 637f221.

**Nodes that are away, and a new group,** cannot be asked. Their shard stopped, or they took no later config. Now each node makes the same try whenever it
takes a config, and runs as if that had not yet added or grown the volume (`node/unfit_volumes.h`). Status names it. `Unfit.*` test that.

**Not chosen.** Several files for one volume: salvage, drills and the checks of a file's identity all take a volume for one file.

**Left.** A copy that lacks the volume refuses its shard's stream, and its partner takes it. If neither can, the shard does not ship. They could drop that volume's
pieces, but the source would call it protected, and nothing would refill it later.

**The rest of H7** was mended by the redesign. Readiness: `test_node_waits_for_a_late_device_and_tells_systemd_once_it_serves`. The order of a shutdown, with 18 devices:
`test_postgresql_boots_rides_through_restarts_and_shuts_down_in_order`. The unit has no `ExecReload` any more.
