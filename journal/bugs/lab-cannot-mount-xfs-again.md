# The lab could not mount an XFS again after a power cut

**Found by** a run of the system tests side by side. `test_plain_writes_survive_a_power_cut[xfs]` failed once, in `power-cut`.

**Cause.** The kernel's log said "Filesystem has duplicate UUID". Another test had made a mount namespace, which copies every mount of the machine.
So the old mount outlived the lab's unmount, and XFS refused the new one. The product was not involved.

**Fix.** The lab mounts XFS with `nouuid`. The old mount's device is dead, so it can write nothing.

**Rejected.** A mount namespace for each test: `tidemark-lab down` could then not clean up from outside.

**Test.** `test_power_returns_though_a_container_has_kept_the_old_mount`.
