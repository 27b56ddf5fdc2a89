# K11: a stale seal breaks order and understates the lag

**How it showed.** The source's etcd came back from a snapshot with the seal of a node that had written since. The image
had a page without its log record, and the lag was 0.06 s for a record 3.2 s old.

**Cause.** The leader stood in on etcd's word alone.

**Fix.** It [asks the shard's peers](../decisions/shard-states.md), which save a run's first note before its first answer, and it
reads the seal through etcd's log.

**Test.** `test_snapshots.py::test_a_seal_from_a_snapshot_of_etcd_lets_no_cut_pass`; `StaleSeal.*`. A node that no peer
heard from is [still open](open.md) (R4b).
