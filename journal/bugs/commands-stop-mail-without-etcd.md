# Commands stop databases, and then wait for etcd (N78)

**Found by** the tester of the operator's tools, on dd823161.

**How it showed.** The source's etcd had its space alarm on, or no majority. `move`, `switchover` and `rollback` each cut off the engines, and then
hung or failed. `switchover --cancel` failed too, so neither site took writes. After the alarm's recipe the moved database served again, with nothing
lost.

**Cause.** By reading: none of them asks whether the source's etcd takes writes before it stops serving. Both going on and going back then need that
etcd.

**Fix.** Each command has the nodes concerned write to their etcd, before the engines stop and again before a shard does. If one cannot, nothing is changed.

**Rejected.** Going by `status`: it is seconds late, and takes the best account, so it hides one node that is cut off. A write by the command itself has that second fault too.
Asking the old owner of a move too: a tester found that databases could then not leave a host that had lost its route to etcd. Likewise for the rollback of a withheld database, which stops nothing.

**Cost.** Two writes to etcd for each node. A switchover makes the second while its engines stand still.

**Left.** If etcd fails after that, the shards that have stopped wait for it, as at any start.

**Tests.** `test_a_command_that_etcd_blocks_stops_no_database`, and `StalledSwitchover.StopsNothingUnlessEverySourceNodeCouldStartAgain`.
