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

## Measured

A quiet machine of 32 cores; one shard of 14 volumes of 4 TiB with mirrors, on XFS and a loop device. 840,000 places, so the log was full throughout. Volumes and leaves left the cache every 3 s, but heads and
pages of level 2 did not. **Each row is one run,** and 3 s of reads checked a part of the image at the end. Requests are the device's, for each page.

| | Seconds | Held | Slowest | Writes | Reads | Bytes for each |
|---|---|---|---|---|---|---|
| 20,000 pages a second | 30 | 19,997 | 82 ms | 1.44 | 0.00 | 3.46 |
| The same, with the read before each write | 7 | 19,989 | 30 ms | 1.35 | 0.64 | 3.29 |
| The same, on volumes of 4 GiB with a log of 2,048 | 20 | 19,997 | 42 ms | 1.56 | 0.11 | 3.26 |
| 10,000 | 7 | 9,999 | 14 ms | 2.09 | 0.05 | 4.38 |
| 128 in flight | 7 | 21,558 | 29 ms | 1.28 | 0.00 | 3.11 |
| nbdkit, 128 in flight, 210,000 places | 8 | 15,672 | 19 ms | 2.60 | 0.00 | 2.62 |

Before, on another day, the first row held 18,455 and queued writes for 3.5 s. It only fills heads: buckets of 56 TiB take two hours to overflow at this rate. The third row is scaled down so that they do.
nbdkit took 23,161 on that other day, so only a paired run says which is faster. A row that turned the buffers off told nothing, since every region had its head by then.

**4.2 bytes at 10,000 is missed.** Checksums are hardly any of the 4.38: it was 4.37 with a log that had room.

**Lone pages past the cache, alone:** no gain in the rate (22,890 without, 21,558 with; 7 s each). At 10,000 a second, checkpoints took 0.4 s of 7 in place of 2.2, and the applier 1.9 in place of 1.2.
With two writes in flight for each volume it was 23,935, and with 16 it was 22,143 and a p99 of 21 ms for 12. The depth still follows the device, which a slow disk needs.

**Disks of 5 ms** (`slow --disk` on both sides, 56,000 places, 9 s): a copy with a history kept up with 5,000 pages a second, with its applier busy for 7.4 s of them. The unmirrored source's median write took 95 ms.
On a busy machine it took 65 ms even at 500 a second, and passing the cache by made no difference. It was not traced.

In a longer run there, the copy fell to 1,100 pages a second and a lag of 14 s, with nearly all of its time spent reading old content. Probably what it had read ahead left the cache before it was used,
and was then read one page at a time. That makes the next step longer still. `experiments/unreleased/read-old-content-again.patch` is an unproved mend.
