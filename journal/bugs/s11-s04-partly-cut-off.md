# S11, S4: one machine that lost some of its paths stopped every commit

**Found by** the reviews of replication and of field faults. Each lost about 40 s of writes in a disaster.

| The fault | Cause | Fix |
|---|---|---|
| A leader loses only etcd, or a follower does and the leader changes | A node learned of leaders only from etcd. | It asks its peers (`site/hearsay`). |
| A node loses only its leader | The leader kept the key while it heard half of its site. | The node asks a peer that hears the leader to take the key. |
| A standby node loses its site, and the source still reaches it | Its copies acknowledged, so the source stayed. Nobody heard their offers. | They refuse the stream as a sick copy does. |

**Not built.** The node takes the key itself: the old leader then cannot reach it, and takes it back. The copy refuses for as
long as it is cut off: with its partner dead and etcd down, the standby would receive nothing at all.

**Tests.** `PartlyCutOff.*` and `CutOffFromItsSite.*`. In all eight, the whole image stood still without the fix.

**Cost.** A new service between a site's nodes, which is idle until a path is cut. While etcd is down each node calls a peer
once a second. With etcd down and its partner dead, a copy drops its channel every 10 s, and the source comes back.

**A standby of two** has no third node to lead. A copy whose node pleads in vain now refuses the stream, and the leader's copy takes it
(`PartlyCutOffStandby.*`).

**The last node of three** resigned every 3 s, and then nobody led for 8 s. It now only stops rewriting the key (`LastNodeOfThree.*`).

**A source of two** whose nodes lose each other needs a bound between their clocks, and so messages between them. They now go
[by way of the standby](t-bad-paths.md).
