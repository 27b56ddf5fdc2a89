# A cut tore an aligned block of 4 KiB

**Found by** the promise check, on f7bc7be: 15 of 30 drills with a journal of 16 MiB and writes of 8 MiB.

**How it showed.** One block of the image held 2 KiB of one write and 2 KiB of the write before. The default journal is too large for it.

**Cause.** A write of over a quarter of the journal goes in as parts, and a cut may fall between them. A quarter of the journal's
capacity is 2 KiB short of a whole number of blocks.

**Fix.** The parts are whole blocks, so they keep whatever alignment the request has.

**Test.** `FrontendTest.AWriteThatIsTooLargeForTheJournalIsPartedBetweenBlocks` failed without the fix. The finder's script now sees 0 of 15.

**Zeroes with `NO_HOLE`** went in steps of 128 KiB from the request's offset, and so were parted inside blocks too. The steps now end on the volume's
own edges: `NbdSession.NoHoleIsPartedOnlyBetweenBlocks`.

**What is left.** A request that does not begin on a block's edge is still parted inside blocks, between its sectors.
