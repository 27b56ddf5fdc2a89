# N165: slow disks left etcd without a leader

**Showed** with syncs of 350 ms under the standby's etcd. Commits stopped, and `status` did not name the disks.

**Cause.** `init` wrote an election timeout of 200 ms. A vote needs a sync at the candidate and one at the voter, so no election ended in time.
The check of etcd had one explanation for a missing leader, "start its members", and saw no fault at all if a look found a short-lived one.

**Fix.** The timers are 50 and 750 ms. etcd's own 1,000 would bear slower disks, but an election takes one or two timeouts, and the lag should stay under 2 s.
Status says that etcd cannot keep a leader if most members answer and have none, or if five of the last eight looks found none or a new term.

**Cost.** A silent leader of the standby's etcd raised the lag to 1.3 s, where it was 0.7 s. Existing sites keep their timers until the operator changes them.

**Tests.** `tests/replication/test_slow_etcd.py`, and `Elections.*`.
