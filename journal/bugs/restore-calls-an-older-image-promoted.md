# `restore` says "the image that was promoted", and gives an older one

**Found by** a tester of the last fixes (break1-2), on ff2fe9c, in 4 of 4 runs. A shard's second copy was away and missed a write. The shard was
detached, and the standby promoted: `@stale` had the write. Its owner then lost its disk. `restore --yes --without-standby` said "It goes back to
the image that was promoted" and exited 0, but the volume lacked the write. That image can be of any age. The volume stays withheld, but an
operator who checked `@stale` earlier will `attach` it, which gives up the carry-back. `salvage` and `rejoin` still kept the write.

**Cause.** Since 81a84c4, `Receiving::cut_to_promote` lets the second copy of a shard that the cut lacks enter the epoch at its own last image.
`Promoting::begin_as_second_copy` replaces that cut's name and date by the mark of the epoch's end, and `src/cli/restore_command.cc` calls any
cut 0 the promoted image.

**Fix to try.** Keep the image, with its own cut and date, and have the plan name both. No fix was tried yet.
