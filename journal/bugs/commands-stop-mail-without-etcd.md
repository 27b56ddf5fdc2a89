# Commands stop databases, and then wait for etcd (N78)

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** The source's etcd had its space alarm on, or no majority. `move`, `switchover` and `rollback` each cut off the engines, and then
hung or failed. `switchover --cancel` failed too, so neither site took writes. After the alarm's recipe the moved database served again, with nothing
lost.

**Cause.** By reading: none of them asks whether the source's etcd takes writes before it stops serving. Both going on and going back then need that
etcd.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_a_command_that_etcd_blocks_stops_no_database`, expected to fail.
