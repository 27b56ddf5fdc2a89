# A checkpoint gave up a page of checksums that could still be had

**Who found it.** The tester of the data path, on 0.2.0.

**How it showed.** With the link down and the backlog by reference, one bit flipped in the page above a GiB, and a client wrote
another block there. Sound mail in that GiB read as errors, and the outage's writes were shipped as marks, so both sites lost them.
A page that was only unreadable for some seconds after a reboot did the same.

**Cause.** Only reads and the scrub healed a page. A checkpoint's merge took a page that did not load for lost, and stored that.
Three failed reads in a row counted as damage, and the test for a failed file was a read of no bytes. The applier also overwrote
blocks below a damaged leaf, after which the leaf could not be worked out from them.

**Fix.** `SumTree::restore` alone calls a page lost, and every look-up and merge goes through it. The applier looks a leaf up before
it writes below it. While a read error may be the cause, the page is in doubt: no mark is made below it, and a checkpoint waits.
That ends after a minute of failures, and never while the file fails everywhere. A leaf that is all noise is now worked out too:
its noise used to pass for adopted checksums.

**Not chosen.** Waiting without end: one sector that stays bad would stop all of the shard's writes.

**Inner pages.** The first fix did not work them out, on the wrong guess that all the data below would have to be read to tell which slot of each child is current.
One block on which the two slots differ is enough, so `PageGuess` reads a few pages for each child. The entry above confirms the result.

**Cost.** The applier waits for leaves that it used to only prefetch. A page that stays unreadable and cannot be worked out holds checkpoints for a minute,
and writes too if the journal fills meanwhile.

**What that left (N4).** A page was still lost if a page below it was damaged too, or if the data could not tell its children's versions apart.
Keeping the entries that still match their blocks was considered: with no hash to confirm the page, an old page over an old file would pass.
So [each page now has a spare](../decisions/spare-checksums.md). `SparedPage.*` shows it.

**Tests.** `checksum_pages_test.cc`, for each of the four levels. `ChecksumPage.*` runs with no spare. All but the two that bound the wait failed without the fix.
