# `restore` found nothing to do, as a former owner had just woken

**Found by** the simulator. An heir's disk was lost, the frozen owner before it woke during `restore`, and etcd went back. The command succeeded, and the shard stayed down.

**Cause.** Of two nodes that each said that the shard was theirs, the later answer counted. Only etcd's key corrected that, and it had forgotten the heir.

**Fix.** Within an epoch, the later owner counts.

**Test.** `UnluckyHeir.ThatIsEmptiedIsRestoredThoughTheOldOwnerWakesAndEtcdHasForgotten`.
