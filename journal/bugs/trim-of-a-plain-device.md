# A trim on a device that cannot zero stopped the shard's writes (N34)

**Found by** the tester of the store, on 5491986c.

**How it showed.** After a trim of 1 GiB of empty space, on a device that writes 25 MB/s, a write to another volume of the shard waited 23 s.

**Cause.** Staging drains a large trim 16 MiB of data at a time, and asked the checksums where the data was. Empty space went in one step, in which the kernel wrote every
zero. Many small trims were not staged at all.

**Fix.** The file says where its holes are, and a device has none. The trims of a batch are added up.

**Rejected.** Skipping what the checksums call zeroes: blocks that were written with zeroes would never be freed.

**Cost.** On a device, a trim takes a step and a sync for each 16 MiB, in the background, also if the device can zero quickly.

**Test.** `LargeTrim.OfADeviceGoesInSlicesThoughItHoldsNoDataOrComesInParts`.
