# A standby that had forgotten its promotion confirmed the deposed source (N153, N179)

**Who found it.** The simulator. Its last part was [left open](w33-unconfirmed-source.md) for the sake of availability, and the audit of the open bugs challenged that.

**How it showed.** West was promoted, and then went back to an old disk beside an emptied or restored etcd. East restarted, took west's word, and served.

**Cause.** Only an *empty* disk was doubted. And a restored etcd was believed until its leader had noted the break, or was not needed at all if every node answered.

**Fix.** `node::Witness` replaces `NewDisk` and its file. Nothing that a site stores can show that it has not been put back, but nothing is put back without a restart.
So a node's word counts only if this process has heard a source that has the word, or has read an etcd that has had no break since the leader heard one.
[The decision](../decisions/what-a-restarted-site-may-believe.md) has the options.

A new group's first commit shows the same: the first version lacked that, and needed `confirm` if all nodes restarted in the group's first second.

That also ends N179: a node with no shard's data is now a witness like any other.

**Cost.** `confirm` is needed when the source restarts as a whole, and the other site's nodes *and* most of its etcd have restarted since they last heard it.
So it is after a power cut of both sites at once, and when the authority is replaced. An upgrade, a rolling restart of etcd and a power cut of one site need none.

**What is left.** The first break after an upgrade from before 0.3.0 is believed, as is one that 0.3.0 has noted, or else the upgrade would need `confirm`.
So disks and a backup of etcd that are all from before 0.3.0 still pass. So does an etcd that missed `promote --without-etcd` and never stopped, beside old disks: the manual forbids using it again.

**Tests.** `Confirmation.AStandbyThatWasPutBackToBeforeItsPromotionGivesNoWord`, `OnlyAPowerCutOfBothSitesAtOnceNeedsTheOperator`, `ADeposedSiteThatLostPower…` and `SoIsOneThatRestartedBeforeItsEtcdDid…`.
