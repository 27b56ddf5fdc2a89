# K12: a delayed write over TCP replaces a newer one

**How it showed.** A client gave up on a slow connection and wrote newer data on another. The held write then landed
over it.

**Cause.** The server cannot tell such a connection from a live sibling, and took its write.

**Fix.** A write is [dropped where a newer connection has written or read](../decisions/nbd-server.md). TCP exports no longer
offer `CAN_MULTI_CONN`.

**Test.** `test_reconnect.py::test_the_delayed_half_of_a_write_over_tcp_never_lands_on_newer_data`.
