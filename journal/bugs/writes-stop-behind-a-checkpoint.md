# A source's writes stopped for seconds behind one checkpoint (N166)

**How it showed.** On 14 cold volumes of 4 TiB, writes stopped for 6 to 13 s above 13,000 scattered pages a second, and for up to 40 s on a busy disk. The node logged nothing.

**Cause.** A checkpoint read ahead only among the leaves of one GiB, which on such a volume are one or two. It took the volumes in turn, and the journal admitted writes at full speed until it was full.

**Fix.** [Checksums wait in a log](../decisions/checksum-log.md). A merge is bounded, reads ahead, and takes volumes side by side. `Pacer` slows writes before the journal fills, and `status` says so.
Once that log was full, each page still cost a leaf. [Buffers in the tree](../decisions/checksum-buffers.md) ended that.

**Tests.** `SumLogTest.ScatteredWritesHardlyTouchTheTree`, `SumLogTest.MemoryAndFilesStayBounded`, `SumBuffers.*` and `Pacer.*`. `tidemark-lab bench cold` gives the times.
