# With the mapper and udev, a growth ends an engine's TCP connection (N85)

**Found by** the tester of clients, on dd823161.

**How it showed.** An engine used a volume over TCP while its host ran the mapper and udev. After a growth, its next write to block 0 ended its
connection. Without udev it did not.

**Cause.** Inferred: the mapper resizes the device, and udev probes it. That is [a reader under the plain
name](w20-dead-clients-write.md#through-a-proxy-l16).

**Fix.** A device's reads end nobody unless it has also written since the engine connected: see [who may write](../decisions/who-may-write.md).
[An earlier attempt](w20-dead-clients-write.md#one-rule-for-both-sockets-k26-k33) was undone.

**Test.** `NbdSession.AProbeOfADeviceEndsNobody…` and `test_a_connected_reader_leaves_the_engine_connected`. The guest has no udev, so a client on the Unix socket plays the device and its probe. It shows the inferred cause, not the growth.
