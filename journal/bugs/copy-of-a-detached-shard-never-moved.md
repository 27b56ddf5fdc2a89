# A standby's copy of a detached shard could be neither moved nor rebuilt (N337)

**Found by** the tester of the operator's tools. With a source host dead and its shard detached, a `drain` of a standby host said "it is catching up"
for good, and so did a rebuild. The shard's last image stayed on one disk, and a second loss took it.

**Cause.** Each step of a move waited for the new copy to hold the committed cut, which no copy of a detached shard has.

**Fix.** For such a shard, a copy is in step once its image is of the last cut that covered the shard, which the site's record keeps.

**Test.** `DetachedCopy.MovesWithItsLastImage`.

**Cost.** None. If no copy that is left has that cut, the move still waits, until the shard's source returns.
