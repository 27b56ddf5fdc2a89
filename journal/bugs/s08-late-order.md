# S8: a late `promote --without-etcd` leaves no site that takes writes

**How it showed.** The command stalled after its votes, the pause in commits ended, and its order then fenced the source
and named a cut that the standby had passed. The case now ends earlier, as the stall times the vote out. An order that is
late on its way still did the same.

**Cause.** A node entered any epoch that it was given, and the other site was fenced alongside.

**Fix.** A node refuses to be promoted at a cut that commits have passed since the record that the order carries. Without
etcd, the other site is fenced only once a node has entered.

**Test.** `Owners.AnOrderToEnterIsRefusedOnceCommitsHavePassedIt`. It failed before. No test covers the order of the fencing.

**Cost.** Without etcd, a source that still runs is fenced later, by the time that the shards take to serve.

**Left open.** An order that arrives within one commit's spread may be taken by one node and refused by another. The
latter's shards then stop as lost, and need `restore`. That is from reading.
