# After a large trim and a kill, a small backlog stalled the recovery point (N44)

**Found by** the tester of the store, on 5491986c.

**How it showed.** A nearly empty volume of 15 TiB was trimmed with the link down, and its node was killed. `status` then showed a backlog of 16 TB, and the image stood still.

**Cause.** After a crash, a trimmed range with an intent is unsettled, and counts as data. `StagedImage::next_data` passed that on though staged zeroes covered it,
so the backlog read terabytes of zeroes.

**Fix.** It asks the volume only about what staging does not cover. `BLOCK_STATUS` and a partner's catch-up gain the same.

**Test.** `LargeTrim.HoldsUpNoLaterRecordAndEndsAsAHole`.
