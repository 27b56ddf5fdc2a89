# A restored heir served under the old owner's export names

**Found by** seed 14 of the simulator with moves, in CI. Five of the seeds that failed on 0.2.0 (N68) had the same message, but were not traced.

**How it showed.** An heir lost its disk just after a handover. After `restore` it answered for the names from before, so an engine that had outlived the old owner could reconnect.

**Cause.** A restore that loses no write keeps the names of the standby's image. The heir's new ones had not reached the standby.

**Fix.** The plan keeps a moved shard's names only if the image lies past the seal at which its owner got it.

**Cost.** An heir that had shipped nothing gets new names twice.

**Test.** `DeadHost.ThatHadJustInheritedIsRestoredUnderNewNames`.
