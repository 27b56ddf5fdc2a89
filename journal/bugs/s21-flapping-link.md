# S21: on a flapping link, a change of copy lost a large cycle's progress (closed)

It no longer shows. The leading copy relays each batch, so its partner stands at the same place of the same channel, and the source goes
on from there. It also returns to the copy that it last used. Progress is resent only if the partner had dropped out *and* the leading copy
is then out of reach, and in that case the other copy does lack it.

**Test.** `FlappingLink.AResyncEndsThoughEachFlapChangesTheCopy`, which failed on 3951137, is now an ordinary test. No change was made for it.
