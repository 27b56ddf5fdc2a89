# A block that was being written in part escaped the comparison of copies

**Found by** a tester, on 94721f9b.

**How it showed.** A trusted copy differed in the first bytes of a block whose last sector a client kept writing. The comparison ended with no dispute, and a move or a promotion served those bytes.

**Cause.** The comparison left out every block that changed while it asked a copy. But a write to a part of a block ships only that part, so the rest stayed different.

**Fix.** Only the bytes that changed are left out.

**Not chosen.** Asking again until the block is still: a log's last block may never be.

**Cost.** A range with such a block is fetched, where its checksums used to do.

**Tests.** `TrustedCopy.IsComparedInABlockOfWhichAClientKeepsWritingAPart` failed without the fix. `TrustedCopy.IsNotDisputedForTheWritesThatComeMeanwhile` is its control.
