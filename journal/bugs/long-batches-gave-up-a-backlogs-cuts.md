# A backlog by reference lost all its cuts at the default journal size

**Found by** the tester of the data path, on 97ac73fe, 3 of 3 times.

**How it showed.** With the spool full, a burst overwrote data at twice the link's rate. The standby committed nothing for the whole burst,
though the space for old content was unused.

**Cause.** The chain saved at most 8 MiB for one batch, so that a large trim holds up no write. That was "more than one step can write" until batches
grew to 24 MiB.

**Fix.** The budget is what the batch writes, and 8 MiB for its zeroes.

**Test.** `LongBatch.OfOverwritesKeepsTheCuts`.

**Cost.** Old content is now saved in such a burst, as the manual says, which takes the source's disk a read and a write for each overwrite.
