# `restore` says "the image that was promoted", and gives an older one

**Found by** a tester of the last fixes (break1-2), on ff2fe9c, in 4 of 4 runs. A shard's second copy was away and missed a write. The shard was
detached, and the standby promoted: `@stale` had the write. Its owner then lost its disk. `restore --yes --without-standby` said "It goes back to
the image that was promoted" and exited 0, but the volume lacked the write. That image can be of any age. The volume stays withheld, but an
operator who checked `@stale` earlier will `attach` it, which gives up the carry-back. `salvage` and `rejoin` still kept the write.

**Cause.** Since 81a84c4, `Receiving::cut_to_promote` lets the second copy of a shard that the cut lacks enter the epoch at its own last image.
`Promoting::begin_as_second_copy` replaces that cut's name and date by the mark of the epoch's end, and `src/operate/cli/restore_command.cc` calls any
cut 0 the promoted image.

**Fix.** The shard's standing says that the promoted cut lacked it. The plan then calls a second copy with no cut of the new epoch what it is: that node's
last image from before the promotion, of unknown age, which may lack what `@stale` showed. Its volumes always count as unsound, so they are withheld and
no partner goes back to match them, even if that copy has heard of an `attach`. That last case is from reading, and has no test.

**Not chosen.** Naming the image's cut and date. The copy does not keep them, and the owner's cut, to compare them with, went with its disk.

**Test.** `test_a_restore_calls_no_older_image_the_promoted_one`, which failed without it.

**Cost.** One field in the restore protocol.
