# A reload that changed a volume's database tore out its mounted device (N9)

**Found by** the tester of clients.

**How it showed.** `reload` exited 0 with no `--yes`. The kernel logged I/O errors, and a file that was still in the cache was empty.

**Cause.** The mapper grouped devices by the target in their label, and volumes by their present database. The device then seemed to have lost its volume.

**Fix.** A volume is listed with its device, whatever the label says. The old target is stopped as for a move, the device goes only once the kernel says that
nobody uses it, and the new target starts after that. A move or rollback of the new database waits for such a device too. As this stops an engine, the plan
says so, and needs `--yes`.

**Rejected.** A refusal at the reload: a node that was away takes the config later, and cannot refuse. Keeping the device under its old label: the kernel cannot
change a label, so the engine would run under a target that no command stops.

**The first version** did not start a target that was running already, so nothing mounted its new volume. The tester of this fix found that.

**Cost.** Such a reload needs `--yes`, also where nothing is mapped. Until its device has gone, `unmap` knows the volume by its old database.

**Tests.** `Mapping.AVolumeThatChangesItsDatabaseKeepsItsDeviceUntilNobodyUsesIt` and the three after it.
