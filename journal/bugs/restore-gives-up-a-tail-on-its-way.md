# `restore` offered a loss while the shard's last writes were still crossing

**Found** as a lead of the testers', and reproduced in the simulator with a link of 30 KiB/s.

**How it showed.** A host was taken over, and lost its disk. The plan said "its last writes were saved, but no committed cut holds them so far",
and took its databases back. With `--yes` that gives up writes which would have arrived.

**Cause.** The command waited 5 s from the last change of the shard's committed cut. On a slow or shared link, no cut commits for longer than that.

**Fix.** What the standby has received of the shard counts as progress too. Once the shard is sealed, the wait is 30 s from the last progress.

**What failed.** Counting what was received was not enough by itself: the test still failed with a wait of 5 s.

**Not chosen.** Waiting for as long as the seal stands. If no cut can commit, the lost disk could then never be restored. So after 30 s without
progress the plan still offers the loss, and says that the writes were saved.

**Test.** `Lossless.WaitsForATailThatCrossesSlowly`, which failed without it.

**Cost.** A restore whose saved writes never commit takes 25 s longer to print its plan.
