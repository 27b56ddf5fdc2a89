# A neighbour that was being struck out delayed a write

**Found by** `SickMachine…/MirroredFollowerHungDisk`, once other fixes had changed what its seed does.

**How it showed.** One write of a sound host took 13 ms, at the time when its neighbour's keeper begins to complain of a hung disk.

**Cause.** Only the neighbour that is furthest ahead is fed at once. One that complains goes on answering, so it stayed ahead, while writes waited for the other, which the new key names alone.

**Fix.** All are fed at once while one complains, as they already were while there are three.

**Test.** That one, unchanged.
