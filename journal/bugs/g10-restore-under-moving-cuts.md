# G10: `restore` could not pin a cut while commits went on

**How it showed.** In one simulated seed, 16 of 17 runs of `restore` ended with "the standby's committed cut is still moving".

**Cause.** Two lost shards shared a database. One was left behind. The other was stood in for, so it stayed in the newest cuts, ten a second.
It must go back all the same, and `Restoration::check_pins` then wanted the very cut that the inquiry described.

**Fix.** `restore/later_cut`: a later cut will do if each lost shard in it has an image that ends at its seal, the shards that serve are all pinned at that cut, and
the volumes are those that were planned for. From the third try on, the pins ask for a cut that is still to come, as `verify` does. Any other case is planned again.

**A first fix was taken out,** after a second reader found two holes:

- A pin that had to wait is answered before the keeper takes the new image, so the reply describes the old volumes and the new cut. A volume that grew in between would have been zeroed there.
  Each copy is now asked again, and its view must lie between two images with the same volumes.
- A pin at the last commit ignores `not_before`, so the cut could move back. An older cut is now refused.

**Tests.** `MovingCuts.ARestorePinsOneThoughEachRoundTripSeesAnother`, with none, one and two shards that serve and go back too. `LaterCut` has both holes.

**Left.** Owners in a promoted site give only their last commit. Two of those agree only if no commit falls between their pins, which gets five tries.

**A like limit** (K45) ended a restore after four plans, though each had only passed over another shard's failed local copy. A host with five shards and one hung neighbour was enough.
Such a plan no longer counts: `FailingLocalCopies.AreAllPassedOver`.

**The wait of 30 s** shows in `TheRestoreOfADetachedShardAwaitsNoCut`, where the stand-in cannot ship. It was not shortened: where it could, it brought the detached shard back into the cuts
with its last writes. So a shard's being detached does not show that the wait is in vain.

## The same at a void seal

**How it showed.** `Lossless.GivesWayToANewPlanIfSomeoneKnowsOfLaterWrites` ended with "still moving" once other changes had shifted its timing.

**Cause.** A restore that meets someone who knows of later writes takes the seal for void, and plans again. The stand-in still completes cuts, but the shard no longer counted as ending at its seal,
so only the described cut would do. Each pin waited for a commit, and the pause and inquiry that followed took one idle period. So all five tries fell between a commit and its storing.

**Fix.** A later cut will do for such a shard too. As writes may follow a void seal, its copy must still be at the same position, and at the same cut as the others.
More tries, or a random pause, would only have made it rarer. `LaterCut.OfAShardWithAVoidSeal…` has both conditions.
