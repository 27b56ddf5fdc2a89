# A new standby copy that restarted had a wrong whole image (N284)

**Found by** seed 610003877 of a sweep on 97ac73fe: "s2 has two different images at cut 205".

**How it showed.** A shard was left behind, and one of its standby copies was rebuilt. The new copy borrowed the whole image's layer from its partner, and lost power.
It then had zeroes wherever the whole image equals the newest, and `promote --image whole` would have served them.

**Cause.** A borrowed layer leads back from the copy's image at the time of the loan, so only later records may add old content to it. That position was known only in memory.
After a restart the layer watched the applier from the last checkpoint. It saw the copy being filled, and saved the blank volumes as old content.

**Fix.** The layer's seal has that position already, and the watch now begins there. The oracle reads a borrowed layer over that position too.

**Test.** `BorrowedCut.OutlastsAPowerCutBeforeTheNewCopysFirstCheckpoint`.

**Cost.** None. A layer that 0.3.0 has spoilt stays wrong until the shard has caught up or is detached.
