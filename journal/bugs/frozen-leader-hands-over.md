# A leader that had been frozen handed a shard over on a broken seal

**Found by** seed 4 `--with moves`, once another fix had shifted it.

**How it showed.** A leader froze while it waited out a dead owner's lease. The owner came back, answered writes, and died again. etcd was put back to the seal, and the leader woke
and handed the shard over at once. The heir rightly refused to serve, but the old owner stepped down, so the shard needed a restore.

**Cause.** The leader went by what the seal's peers had said before it froze. They knew of the later writes, and would have said so within a quarter of a second.

**Fix.** A leader that finds more than a second gone between two looks at a handover that is due waits 0.6 s, in which the peers are asked again. The rule is `ask-again-after-a-freeze`.

**Not chosen.** Beginning the stand-in anew: with a slow etcd it might never get as far as a handover.

**Cost.** A handover comes 0.6 s later after the leader has stalled.

**What is left** is [K20](forgotten-going-alone.md): the leader still hands over if it hears from no peer that knows.

**Test.** `RestoredEtcd.ALeaderThatWasFrozenHandsNothingOverOnASealThatWasBrokenMeanwhile` failed without the fix.
