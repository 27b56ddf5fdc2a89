# `restore` blanked a database whose local copy was whole

**Found by** the tester of handovers.

**How it showed.** A source disk was lost during the standby's first copy, or after the standby had lost its own disks. `restore --yes` said
"all else is gone for good", served zeroes, and sent them to the local copy. The same befell one volume that a reload had just added.

**Cause.** `plan_pull` knew only copies that hold a cut. The local copy was a first pass that the standby then corrected.

**Fix.** An exact local copy of this epoch tells its position and volumes. Each volume of which no cut is whole comes from it alone
(`restore/local_copy.h`), unless it is behind the standby's image. Its view is pinned at its last durable batch, and its lost blocks come as
marks. With no image, a silent local copy refuses the restore.

**Not chosen.** To serve those volumes at once. The copy is at no cut, so the rest of a database that spans shards may be ahead of it. They are withheld,
and the plan says whether the copy has the seal. Nor can the shard's key judge the copy's age: a restore that was interrupted has moved it on.

**What failed.** The tester of this fix found two holes. A local copy that had been away replaced the owner's later adopted file: it now does so only if it has
the seal. And a silent one was passed over if the standby lacked just one volume: that now refuses too.

**A local copy in the middle of a comparison** was still passed over, and then blanked. It now gives each volume of which nothing else has any data, and that no rejoin can carry back.
That is a mix of two moments, so `attach` needs `--even-if-mixed`: `…ALocalCopyThatIsBeingCompared…`.

**Test.** `RestoreFromCopies.TheLocalCopyGives…`, `…ASilentLocalCopy…`.
