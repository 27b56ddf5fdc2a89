# A backup of the old source was carried back over later writes

**Found by** reading, and shown on real processes by the tester of known bugs.

**How it showed.** A promotion withheld a database, and its owner's disk was replaced and restored. The old source returned from a backup. `rejoin` said
"east has them whole", and put the backup over the later image.

**Cause.** Only the owner's state knew where the promoted image lay in the old source's journal. `Stopped::graft`, `Inheriting` and `SteppingDown` each
built a state without it, and `carry_back` took the missing number for zero.

**Fix.** The place is a message with its epoch, so unknown is not zero (`node/promoted_place.h`). A second copy notes its own at the promotion, and asks
its owner for a later one. A restore, an heir and an old owner keep it. Where a rebuilt volume has data and nobody knows the place, as after a restore by
0.2.0, the carry-back is refused.

**Not chosen.** The epoch's record: every superblock stores that, and the command does not know each detached shard's image.

**Test.** `OldBackup.*`.
