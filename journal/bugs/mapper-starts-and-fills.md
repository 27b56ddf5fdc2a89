# U7: the mapper started stopped databases, and a new file system filled the disks

**A stopped database.** A new mapper started every target whose devices were whole. So did a failed switchover, and a
device that was replaced. It now notes under `/run/tidemark-map` which starts it owes: that of a database that is new to this node,
and that of one which it has stopped itself. It owes none for devices that an older mapper has left.
Tests: `Mapping.WhatTheOperatorStopped*` and `Mapping.ANewProcess*`.

**Zeroes.** `mkfs.ext4` and a mount took 388 MiB of a blank 16 GiB, in each copy. The mapper now offers `WRITE_ZEROES`, but Linux 6.1 ignores
that, and 6.12 adds `NO_HOLE` for some callers. So the node also takes a large write of zeroes from the kernel as a hole.
The same 16 GiB then take 4 MiB. Other clients' zeroes are stored as before.

`test_a_host_with_a_node_that_is_late_or_frozen_runs_unmaps_and_goes_off` has both, on both kernels.
