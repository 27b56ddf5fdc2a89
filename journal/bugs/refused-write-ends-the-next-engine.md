# A refused write ends the next engine's TCP connection (N84)

**Found by** the tester of clients, on dd823161.

**How it showed.** After a rollback the old client tried a write, which failed. The new client then wrote the same bytes, and lost its connection.

**Cause.** By reading: `take_place_in_order` in `nbd/session.cc` marks a range as used before the export has refused the request.

**Fix.** A request counts against others only while it is under way, and once it has succeeded. See [the rule](w20-dead-clients-write.md#one-rule-for-both-sockets-k26-k33).

**Tests.** `NbdSession.ARequestThatFailsEndsNobody` and `test_neither_a_reader_nor_a_refused_write_ends_an_engine_on_tcp`.
