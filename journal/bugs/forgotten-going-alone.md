# An idle shard was handed over after etcd forgot that it had gone alone

**Found by** the promise check's sweep, as seed 91002233 `--with moves` on 0.2.0 (N68).

**How it showed.** A shard's mirror hung, so the shard went alone. Its own node then hung, etcd was put back to when it was mirrored, and the mirror woke.
That sealed the shard and handed it over. The old owner woke, and answered reads 3.5 s after its heir had begun to.

**Cause.** A shard that is alone needs no lease. A stale seal is noticed only by a position past its end, and an idle shard had none.

**Fix.** A shard with an heir appends an empty record when it goes alone. A peer that hears of it voids the seal, and a standby that has it never
commits the seal's end, so nothing is handed over. The rule is `going-alone-has-a-position`.

**Cost.** One record each time that such a shard loses its mirrors. No format changes.

**Test.** `RestoredEtcd.HandsOverNoIdleShardThatWentAlone`, which fails on 0.2.0. A first form of it failed on the code just before the fix too.

**What that left (K20).** If the shard reaches neither a peer nor the standby from then on, only its own disk and etcd's lost revisions know. It was handed over, and
both nodes answered.

**Second fix.** Nobody stands in on a key that fails [the check of etcd's continuity](../decisions/etcd-continuity.md). `RestoredEtcd.AShardThatWentAloneUnseenIsNotHandedOver` and `.NoCutPassesAShardThatWentAloneBesideAHungLeader` failed before.
