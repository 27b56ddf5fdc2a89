# G10: `restore` could not pin a cut while commits went on

**How it showed.** In one simulated seed, 16 of 17 runs of `restore` ended with "the standby's committed cut is still moving".

**Cause.** Two lost shards shared a database. One was left behind. The other was stood in for, so it stayed in the newest cuts, ten a second.
It must go back all the same, and `Restoration::check_pins` then wanted the very cut that the inquiry described.

**Fix.** A later cut will do if each lost shard in it has an image that ends at its seal, the shards that serve are all pinned at that cut, and every pin's reply
shows the volumes that were planned for. Any other case is planned again, as before.

**Test.** `MovingCuts.ARestorePinsOneThoughEachRoundTripSeesAnother`, with and without a shard that serves and goes back too.
