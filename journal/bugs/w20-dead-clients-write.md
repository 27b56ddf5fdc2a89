# W20: a dead client's write landed after its successor had read

**How it showed.** A write waited on a full disk, and its client was killed. The next client read the block, which
later changed with no writer.

**Cause.** Reads passed the queue of writes that wait for room in the journal.

**Fix.** A read or block status waits for the last queued write that it overlaps. Dropping a closed connection's
writes was not built: over TCP the node may not know that the client is dead.

**Test.** `FrontendTest.AReadDoesNotPassAWriteThatWaitsForRoom`.

**Cost.** On a full disk, reads of those ranges wait too.

## Over TCP

**Found** by a tester, in 3 runs of 3. The dead client's close waits behind its unsent data, so its connection looks alive. A successor
that has only read cannot be told from a backup, which must not end the engine's connection.

**Fix.** A write to what a newer connection has read waits until the client's kernel confirms a byte that was sent afterwards. A closed
socket answers with a reset, and a dead machine not at all. NBD has no ping, so the byte is the first of the next reply's magic number.
With structured replies, that next reply is structured too, since the two magic numbers differ in their first byte.

**Tests.** `NbdServer.OverTcpADeadClientsWriteDoesNotChangeWhatItsSuccessorHasRead`, on real sockets, and
`NbdSession.OverTcpAChangeToWhatANewerClientHasReadWaitsForASignOfLife`. Both failed with the wait switched off.

**What it missed at first.** The tester `clients` showed, 3 times of 3, that a dead client's write still replaced an answered one if the
successor had connected first. Any other connection's use now asks for the sign:
`NbdSession.OverTcpADeadClientLosesToASuccessorThatWasConnectedBeforeIt`.

**Not chosen.** TCP's keep-alive carries no data, and a closed socket answers it. Closing the older connection would let any backup cut
off an engine. Holding the reader until older connections are drained would hang it behind a busy engine, and miss what is still on its way.

**Cost.** Such a write, and what follows it on its connection, waits for a round trip and a delayed acknowledgement. Only over TCP, and
only beside another user of the same bytes. At first a writer with one request in flight fell to 46 writes a second beside a continuous reader, as the same
tester saw. Since then any confirmed reply counts as the sign.

**Left.** A proxy that lives on confirms for its dead client. The node then sees, byte for byte, what it sees of a live engine that writes
just after a backup has read, and that write must succeed; so no fix is possible. A client is also asked only once during one
`WRITE_ZEROES` with `NO_HOLE`, and one that dies within a round trip of confirming passes for alive.

## Through a proxy (L16)

The proof above assumes that a backup and a successor look alike. They need not: a backup can say what it is.

**Fix.** Any export's name takes the suffix `@read-only`. A TCP connection is closed if it would change bytes that any connection without that suffix has used since it was opened,
whichever of the two is older. The sign of life is deleted.

**Tests.** `test_a_delayed_write_over_tcp_does_not_change_what_a_successor_has_read`, which was a known bug, `NbdSession.OverTcp*` and
`test_over_tcp_tools_copy_a_volume_and_a_backup_runs_beside_its_engine`.

**Not chosen.** Closing every older connection when a new one opens: `nbdinfo --size` would end an engine, and so would writers that keep apart, as fio's jobs do.
Refusing the newer connection: a dead one would lock its successor out. Forgiving a reader that left with no write: a successor may read on one connection and write on the next.

**Cost.** A reader under the plain name ends a TCP engine's connection at its next write to what was read. A request that a given-up connection delivers late can cost its successor one more reconnection.

## One rule for both sockets (K26, K33)

**Found by** the tester of known bugs, and by the promise check. Through a proxy that ends at the Unix socket, a dead client's write replaces its successor's.
Over TCP, `nbdcopy` or `nbdinfo` under the plain name ended the engine's connection.

**Fix, in part.** `nbd/sharing`. A request that fails no longer counts, and a connection that has only read is forgiven when it leaves with `DISC`.

**Tests.** `test_sharing.py`, `NbdSession.OnlyAReaderIsForgivenForSayingGoodbye` and `NbdSession.ARequestThatFailsEndsNobody`.

**Built and undone,** in e87f2f84. The tester of that change broke both halves.

| Attempt | What it broke |
|---|---|
| The rule at the Unix socket too, between processes (`SO_PEERCRED`), with mapped devices exempt | fio with two jobs, and a repair through the export beside a connected engine. It also missed a proxy with both clients in one process. |
| Reads count only once their connection has written. A sign of life stops a dead client that has no proxy, and a reader whose bytes changed is closed at its first write. | qemu reconnects and resends that write, so its engine built on a block that a late write had changed. |

**The fix that stayed** repairs both attempts, and adds a name by which an engine says what it is: see [who may write](../decisions/who-may-write.md), which also says what is left.

**Tests.** `test_a_connected_reader_leaves_the_engine_connected` and `test_a_write_that_a_proxy_has_delayed_does_not_replace_a_later_one` were known bugs.
`test_sharing.py` and `NbdSession` have the exclusive name's.
