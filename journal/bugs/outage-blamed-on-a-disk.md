# A link outage was blamed on a source's full or hung disk

**Found by** the tester of the clients, on 5fa821a. Both sites said "held up: machine east-1: its disk is full", though the group had streamed with that disk until the link dropped.

**Cause.** Machines were examined before the link.

**Fix.** If no shard is connected, and one that serves is on a well machine, no source machine is blamed.

**Test.** The end of `test_a_full_disk_is_an_exposure`.
