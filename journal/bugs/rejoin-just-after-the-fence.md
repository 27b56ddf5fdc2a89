# A rejoin just after the fence skipped the carry-back (N335)

**Found by** the tester of the operator's tools. With the old site's etcd down, a `rejoin` within two seconds of the fence exited 0 and replaced the
only current copy of a withheld database.

**Cause.** A shard that had served in this run said `FENCED` at once, but listed its volumes only once it had tried etcd and its witnesses.
The command read the empty list as "nothing to carry back".

**Fix.** `Deposed::describe` says `STARTING` until the lists are final. The shard refuses writes from the first moment, as before.

**Test.** `Fencing.AShardIsNotFencedBeforeItListsItsVolumes`.

**Cost.** With a hung etcd the site shows `fencing` until one call to it has timed out.
