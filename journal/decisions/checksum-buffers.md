# Buffers in the tree of checksums

**Problem (N166).** A busy host's [log of checksums](checksum-log.md) is always full. With writes spread evenly over 56 TiB, no two of its 500,000 pages share one of the 29 million leaves.
So each page cost a read and two writes of a leaf, on top of a read before it was applied. That is five requests where nbdkit needs one.

## The least that merging can need

Memory can only bring together what lies below one page of level 2: a sweep finds 18 pages there. To write a leaf for 10 pages, 150 million must wait, which is 3 GB, so they must wait on the disk.
A step that moves `N` pages costs a read and two writes, or `3/N` requests each. A buffer of 4 KiB holds about 200 pages. If it feeds `F` children and empties the fullest, `N` is about `400/F`.

| Between the log and 512 leaves | Requests for each page, by arithmetic | A cold lookup reads |
|---|---|---|
| Nothing, as before | 3.2 | Parent, leaf |
| One page | 2.0 | One more |
| One sorted run of 20 KB, rewritten at each sweep | 1.0, and half a page of bytes | 20 KB more |
| Pages appended in order of time, 128 KiB | 0.4 | 64 KiB more: 2 GB/s for a history at 30,000 pages/s |
| Sorted runs for the whole store | Under 0.3 | 300 MB of filters in memory, with a twin and healing of their own |
| **A head and 16 buckets** | 0.17 + 0.18 + 0.3 = 0.65 | The head, and in one of six cases a bucket |

Only the last was built. Its pages are named by hashes, have two slots and a spare, and lie in the tree's own files. So a crash, a damaged page and a deleted file are handled as before, and there is no new descriptor.
`SumBuffers.InTheSteadyStateAScatteredPageCostsAFractionOfARequest` counts **0.47 writes and 0.23 reads** of 4 KiB, with nothing cached. Of the writes, 0.06 are the two top pages, which only four regions share there.

**Only while the log is full.** Other stores keep their plain tree, whose pages can be worked out again even if both files lose them.

**The read before a write is gone.** It let a damaged leaf be worked out before its blocks changed. The spare does that job, so the read remains only while the spare may lack pages.
The price: a leaf that is damaged in both files, at an entry that is then overwritten, loses its 2 MiB in that copy.

**Digests wait.** Keeping them current would read each changed leaf, which is what the buffers spare. A comparison after heavy scattered writes reads those leaves instead: at worst 116 GB for 56 TiB. That was not timed.

**Tests.** The simulator's volumes have one leaf, so `BufferRehearsal` forces tiny heads on half of its seeds.
