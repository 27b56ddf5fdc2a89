# `qemu-img convert` of an export left out flushed writes

**Found by** the tester `clients`, on f0cbeae, in every run. It takes no fault, only a write of less than a sector into a hole.

**Cause.** BLOCK_STATUS gave holes that were exact to the byte, and qemu rounds a hole up to a whole sector.

**Fix.** `nbd::runs_of`, which every export uses, calls a sector data if any of it is.

**Test.** `Runs.ASectorWithAnyDataHasNoHole`.
