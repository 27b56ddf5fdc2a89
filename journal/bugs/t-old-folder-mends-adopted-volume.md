# A refused start on an old folder rolled an adopted volume back

**Found by** the tester of the store's fixes, on b2773a7, in 4 of 5 runs. It is the other half of a bug that 36ba713 had mended for blocks of zeroes.

**How it showed.** A node started once on an old copy of its data folder, and was rightly refused. Within seconds all 8,192 blocks of
its adopted volume were the standby's older ones. With the right folder back, answered writes could not be read.

**Cause.** The old folder's checksums called the current file bad, and the mender ran whatever the shard's standing.

**Fix.** Nothing is put back into an adopted file unless the shard serves, receives or is being promoted.

**Test.** `test_a_refused_start_on_an_old_folder_leaves_an_adopted_volume_as_it_is` saw the file change without the fix. Its first
version passed without it, since a link that is merely down can still deliver the writes later. The finder's script is right.

**Cost.** A fenced or stopped shard does not mend an adopted volume.

**What is left** (read, not run). `restore --yes` on that folder sets aside only what its checksums vouch for, and the old
folder's journal can be replayed into the file.
