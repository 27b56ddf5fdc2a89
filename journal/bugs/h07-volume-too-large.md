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

## If neither copy can hold it (K50)

**Fix.** The source decides, since only it hears both copies, and only it can refill the volume. Once each copy's last answer says that it is too large, the source stores that in its layout,
and takes the volume for one whose first copy has not begun. So every guard for such a volume applies: it is unprotected, and a promotion withholds it. The standby is told that it was removed, and drops its pieces.
When a copy has a file for it, the first copy runs.

**Not chosen.** A copy could drop the volume by itself. But a partner that holds it, and is only away, would lose it when it catches up.

**A trap.** A first copy rewrites the volume, and must see every client's writes. A client from before the verdict is not watched, so the copy waits until that has reconnected, and `status` says so.

**Tests.** `UnfitForTheStandby.*`, and `test_a_volume_that_no_standby_can_hold_stalls_no_other`, which was a known bug's.

**Cost.** The volume's writes still cross the link. As in any first copy, its whole database is unprotected, and its shard is not handed over.

**Left.** A *growth* that neither copy can follow still stops the shard. To go on would give up that database's only image at the standby, which nobody has asked for. Such a reload is refused unless both copies are away.

`test_open_too_large.py` shows it. After a failover, `rejoin` is refused until there is room or the volume is given up.

## `restore` failed for such a shard (N129)

**Found by** the tester of K50's fix. The command ended with "it has no such range", and the shard's other databases stayed down.

**Cause.** It asked the standby for each volume of the config. A volume that the standby's config lacked failed in the same way.

**Fix.** A volume of which the standby's image knows nothing is not pulled. It keeps what the node's disk holds, and is withheld as before.

**Not chosen.** Planning it at size 0 would zero it, though an old disk or an adopted file may hold its only data.

**Tests.** `ChangedVolumes.OneThatTheStandbyHasNoFileForHoldsNoRestoreUp`, and `test_a_shard_is_restored_without_its_too_large_volume`, which was a known bug's.
