# S8: a late `promote --without-etcd` leaves no site that takes writes

**How it showed.** The command stalled after its votes, the pause in commits ended, and its order then fenced the source
and named a cut that the standby had passed. The case now ends earlier, as the stall times the vote out. An order that is
late on its way still did the same.

**Cause.** A node entered any epoch that it was given, and the other site was fenced alongside.

**Fix.** A node refuses to be promoted at a cut that commits have passed since the record that the order carries. Without
etcd, the other site is fenced only once a node has entered.

**Test.** `Owners.AnOrderToEnterIsRefusedOnceCommitsHavePassedIt`. It failed before. No test covers the order of the fencing.

**Cost.** Without etcd, a source that still runs is fenced later, by the time that the shards take to serve.

**Within one commit's spread,** one node could still take the order while another had committed a later cut. That was from reading. A vote without etcd now
renews the pause of 10 s, and a node takes the order only in its first 5 s. Voters freeze within 4 s of each other, so all still stand still when the
epoch spreads. A node that lacks etcd takes it at any time, or a slow command could never end. `Owners.AnOrderWithoutEtcdIsRefused…` shows the refusal, not the harm.

**Left.** A node that is cut off from the one that entered, or that gave no vote, can still commit past the cut if its etcd works.
