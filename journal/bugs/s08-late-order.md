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

**A voter that missed the order** thawed after 10 s. If it was cut off from the one that entered, and etcd and the source still worked, it committed
past the cut, and could never serve its shards. No time is long enough, so it now waits until every node has said that it has not begun
(`node/promotion_hold.h`, `VoterWithoutEtcd.*`). The cost: after an interrupted `promote --without-etcd`, a standby with a node away commits nothing until that is
back, or the promotion is finished. Status names it.

**A node that gave no vote** is given no shard, so what it commits takes nothing from the promoted site. Nobody can tell it, or a source that only
it reaches, of the promotion. That pair is the exception that P6 states: the source takes writes until it hears, and its rejoin sets them aside. This is by
reading, and has no test.
