# A refused write ends the next engine's TCP connection (N84)

**Found by** the tester of clients, on dd823161.

**How it showed.** After a rollback the old client tried a write, which failed. The new client then wrote the same bytes, and lost its connection.

**Cause.** By reading: `take_place_in_order` in `nbd/session.cc` marks a range as used before the export has refused the request.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_refused_write_leaves_the_next_engine_connected`, expected to fail.
