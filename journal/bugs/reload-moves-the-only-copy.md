# A reload gave up the second copy that had the only image

**Found** by reading the code for racks, and shown in the simulator. A site was promoted, and an owner lost its disk. The operator added a
host, which sorted between the owner and its second copy. The reload asked nothing, the copy moved to the empty node, and `restore` then planned
to go back to the deposed site's image. `replication.target_copies = 1` did the same.

**Cause.** Only the standby's copies were guarded against moves, and a source's only where racks changed.

**Fix.** Until the rejoin ends, a second copy moves only while its owner serves (`check_second_copies`). The owner judges itself, and the leader judges a silent one.

**Test.** `OnlyCopy.MovesOnlyWhileItsOwnerServes`.
