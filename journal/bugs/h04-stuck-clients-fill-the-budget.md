# H4: one stuck shard, or three slow readers, hung a node's sound volumes

**How it showed.** On 0.1.0 a write of 128 KiB to a sound volume had no answer after 45 s (`guards.md` 4).

**Cause.** All connections shared 72 MiB, first come, first served. Requests that waited on a full disk never gave theirs
back, and readers that took a little each second were never closed.

**Fix.** Each volume has a lane for writes and one for reads, which need no room in that budget. Connections of one volume
take turns in it.

**Not built.** A share for each shard: it does not help against readers of the same shard. A larger allowance for each
connection: times 4,096, that is no bound.

**Tests.** `NbdSession.ReadersThatFillTheServer…` and `AStuckVolumeHoldsUpNoOther…`.

**A large read** still waited behind slow readers of its own volume. After 250 ms it now goes in parts of 32 KiB, which need no room. A reply that has begun
cannot report an error, and to hang up on a bad block would cost a kernel client its device, so each part is read twice. Tests:
`NbdSession.AReadThatFindsNoRoom…` and `NbdServer.ALargeReadPassesReadersThatKeepTheMemory`.

**Cost.** While the budget is full, each connection has one request in flight. The bound on memory rises by two requests,
of up to 32 MiB, and 8 MiB for each volume.
