# A stale standby node that refills etcd undoes a detach (N92)

**Found by** the tester of the fixes to promotions.

**How it showed.** A standby node was down through a detach, and later refilled an empty etcd. A plain `promote` then took its old whole image, in 2
of 2 runs. That image was consistent and its lag true, and `--image newest` had the later writes.

**Cause.** The leader refills etcd from its own disk, whose record still has the detached shard as a member.

**Fix.** A detach is recorded in both sites. Once its etcd has been refilled, the standby's leader asks the source about each shard that is left behind, and detaches
one that is no member there. Only the source's leader counts, and only while it has its etcd.

**Rejected.** Dismissing a shard that is not left behind, or on any node's word: a stale answer would take a sound database out of the image.

**What that left.** A shard that was detached while it still served is a member at the source, so it had to be detached again. `status` showed it as left behind.

**Test.** `Detach.OutlastsAnEtcdThatAStaleNodeRefills`, which also holds that no other shard is detached.

**A second look at what is left.** The source's shards hear the standby's members, but the stale node's first answer replaces that. The source's record could keep the detach, and would need
its cut too, or a later refill would detach a shard that had returned.

**Second fix.** `detach` first has the source's record keep the standby's newest cut for each shard. A refilled standby detaches a shard that is left behind and that no later commit has covered.

**Cost.** The detach of a shard that serves now needs the source's etcd too, if the source answers.

**Test.** `EmptiedEtcd.UndoesNoDetachOfAShardThatServes`.
