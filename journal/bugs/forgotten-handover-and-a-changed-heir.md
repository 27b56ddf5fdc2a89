# A forgotten handover took answered writes away if the heir had changed

**Found** by reading, as what [the first fix](o07-forgotten-handover.md) left.

**Showed:** etcd forgets a handover, and the old owner serves again and answers writes. Before it can ask the heir for the shard, the heir's
disk is emptied, or it is confirmed and takes the key, or it is restored. The old owner then steps down, and its writes are only in salvage.

**Cause:** only the heir's own disk could show that it had never served.

**Fix:** no run serves before etcd has noted it. So while that note is of the old owner's disk and past the seal, the old owner has served
since and the heir has not. The old owner then objects even if the key names the heir, and an heir that is empty or was judged old hands
the shard back. `restore` reads the same note. It refuses, names the node that served last, and needs `--without-old-host` to do without it.

**Rejected:** handing back in the middle of such a restore. The operator has given the writes up, and the databases' other volumes may have gone back.

**What that left (K5):** if etcd loses that note as well, no peer that runs knows of the writes, and the operator confirms the heir, nothing in reach shows
them. They are set aside when the old owner returns. Every disk that can be asked is then as it would be had the old owner never served again,
so only a wait for that node could tell, and `confirm` exists to end that wait. It now says that the operator vouches for this too.

**Second fix:** by [the check of etcd's continuity](../decisions/etcd-continuity.md), a handover that etcd shows from before a break counts as one that it forgot. The heir waits for the old owner's word, and the old owner asks the heir before it steps down.
A plain `confirm` no longer stands in for that word: only `--trust-etcd` does. `RestoredEtcd.AnHeirThatSlept*` and `.AConfirmedHeir*` failed before.

**The wait for the heir** showed only in the old owner's log. `status` now gives the reason and the way out.

**Cost:** one more read of etcd in each round of an objection, and in each restore.

**Tests:** `ForgottenHandover.LosesNoWriteThough*`. The rule is `etcds-note-outweighs-a-handover`.
