# A second promotion on an empty etcd dropped all that the first had answered (K19)

**Found by** the tester of known bugs. The manual had it as an assumption, and advised an empty etcd all the same.

**How it showed.** West was promoted while one of its two nodes was down, and took writes. Then etcd was started empty, with only that node. `promote --yes`
began the same epoch again, on the old data.

**Cause.** The leader refilled etcd from its own disk, and the result passed for proof that there had been no promotion.

**Fix.** The swap that refills an etcd marks the record. The mark goes once every node has reported it, and so has shown its epoch. While it stands, or while etcd is behind
a node, `promote` needs the quorum of `--without-etcd`, and `status` says that the site cannot be promoted, and names the nodes.

That alone lost nothing, but served nothing either: the node that had served came back, and waited for the lost site to vouch for its disk. Before a rejoin only etcd and the peers can know
of it. So once they have all answered, the operator's `promote --yes` or `confirm` lets it serve.

**Rejected.** The larger quorum for every promotion: a site of two could not be promoted with one node down, which the manual promises. Ending the mark once all copies of one
shard are heard: such a node may have voted for a promotion that only others entered, and a report does not show votes.

**Cost.** After etcd was emptied while one of two standby nodes is away, `promote` needs `--without-node`.

**What that left.** A backup of etcd from after the answering nodes went down, and before the promotion, looks like an etcd that lost nothing.

**Tried for that, and undone** (e58af465, d46dea52). The larger quorum was also needed if no answering node had seen a commit, or all its peers, since its start. That refused a plain disaster
which the manual promises to survive: the link is down, one node has restarted, and the other is dead. And a node that had only slept through the first promotion still repeated it.
etcd's term and cluster id were considered as signs of a restore, and not tried: a restore can give both their old values.

**Second fix.** By [the check of etcd's continuity](../decisions/etcd-continuity.md), the leader also marks the record whenever most members have restarted at once. Until it has, `promote` finds that out itself.

**Tests.** `ForgetfulEtcd.*`, for an emptied etcd, an old backup and a fresh one. `OrdinaryFailover.*` and `test_restarted_etcd.py`.
