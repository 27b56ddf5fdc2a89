# `restore` waited for as long as another shard's backlog fell, though no cut could come

**Found** by seed 99000345, where one run of `restore` took 78 s to show its plan. Nothing was lost.

**Cause.** A lost shard's last writes were saved, but its stand-in waited for `confirm --trust-etcd`. `restore` waits 30 s for such writes, and begins that
wait again whenever the site's backlog reaches a new low, as the cut needs the other shards' writes too. Under load, new lows keep coming by chance.

**Fix.** The backlog counts as progress only while a stand-in may ship. The 30 s stay: the need for `confirm` may pass when a node is heard, and
a run with `--yes` would give up saved writes if it planned sooner.

**Test.** `Lossless.AnotherShardsBacklogDoesNotProlongTheWaitForAStandInThatCannotShip`, which fails without the fix.
