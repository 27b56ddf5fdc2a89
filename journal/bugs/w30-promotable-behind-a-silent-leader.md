# W30: status said promotable, and `promote` refused

**How it showed.** Chaos seed 33018 of 0.1.0. The standby's leader fell silent with the only copy of the last commits.

**Cause.** Until the other node noticed, up to 3 s later, it knew no later cut than the one that it held. `promote` reads etcd.

**Fix.** If a node of the standby is silent, `status` and the page read etcd too, and ask the copies again for its cut.

The source's view cannot read that etcd, nor can a status whose etcd does not answer in 0.8 s. They say "unknown" unless a node that answers
leads and has etcd. So does any status once a reload has taken over 5 s to open a shard's copies, as the disk may be slow or hung.

**Tests.** `Observer.DoesNotOfferAnImage…`, `Observer.DoesNotKnowWithoutEtcd…` and `Reload.NobodyKnowsWhether…`.

**Cost.** While a standby node is silent, one read of etcd and one more round for each look; up to 0.8 s if etcd hangs as well, or 3.8 s if that node led.
`promotable` can be null, at the source for about 4 s after the standby's leader dies.
