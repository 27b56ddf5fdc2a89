# S16: a growth that a device lacked was accepted

**Found** while writing the project's test of S16, whose case checks only that the standby stays promotable.

**How it showed.** `reload --dry-run` passed a volume of 16 MiB on a device of 8 MiB. By reading, the group would then take a config that the
device's node cannot, and no volume may shrink.

**Cause.** A rehearsal resized nothing, and only a resize tells that a device is too small.

**Fix.** It tries that on a device, where it can only fail.

**Test.** `test_a_growth_that_a_device_lacks_is_refused_and_changes_nothing`, which failed without it.
