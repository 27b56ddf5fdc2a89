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

**A backup.** One from after the answering nodes went down, and before the promotion, looks like an etcd that lost nothing. So the larger quorum is also needed
if every node that answers has started since the last commit. That costs a site of two `--without-node` if it loses the source and one node, and the other then restarts.
As first built, that refused two promotions that the manual describes. So a node that has heard all the others since its start counts too, and an older image,
which already gives the absent nodes up, is exempt.
etcd's term and cluster id were considered as signs of a restore, and not used: a restore can give both their old values.

**Left.** The same backup passes if the answering node ran on, cut off, through the first promotion, or has since committed a cut of a source that was never fenced.
To it, that is the loss of one node, which the manual promises to survive.

**Tests.** `ForgetfulEtcd.*`, for an emptied etcd and an old backup.
