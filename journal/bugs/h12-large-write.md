# H12: one write of 32 MiB held other replies

**How it showed.** Reads of another volume waited 2.1 to 4.7 ms behind it, on a quiet machine.

**Cause.** The write was journaled a record at a time, but searched for [marks](w40-data-like-a-mark.md) in one turn. And the exports that stand in
front of a volume for `tidemark map`, a first copy or a file that is larger than its volume passed it on as a plain write, which goes in at once.

**Fix.** The front end searches it along with each record, and all of it before any is journaled. Those exports pass it on as it is.

**Test.** `FrontendTest.ALargeWriteIsCheckedInStepsAndRefusedWhole`.

**Left.** Later writes of the same shard follow it in the journal, and so wait for its sync. The timed test still failed after the fix, with a median of 3.3 ms at
a load average of 45, where it cannot tell. So the row stays open.

## A second attempt

`experiments/busiest-host/beside.py` takes another client's longest reply beside one large request, on the same shard. The figures are medians of nine tries in ms, on ext4 and four cores of a busy machine, where replies beside nothing sometimes took over 2 ms too.

| | A read | A write | Mirrored, with the whole lab on those cores: a read | A write |
|---|---|---|---|---|
| Beside nothing | 0.6 | 4.8 | 1.1 | 1.8 |
| A write of 32 MiB | 1.3 | 33 | 7.8 | 154 |
| A trim of 1 GiB | 0.4 | 1.3 | 2.1 | 7.2 |

**A trim holds nothing** that shows without mirrors. It is one small record.

### Reads wait for a core

Samples taken during the holds show no long turn of the loop. They show another thread of the node on a core that serves: the one that frees the request's buffer, or the sync, which copies 16 MiB into new memory.
By reading, the kernel wakes the loop on that core, and lets it wait for the next tick of 4 ms. `large-write-switches.patch` there has these variants. Each had 72 tries, in three turns, without mirrors.

| | Tries with a read of over 2 ms |
|---|---|
| Before | 27 |
| The buffer's pages go back 256 KiB at a time, and its thread yields after each | 9 |
| And the sync copies in such steps | 5 |
| And it writes 2 MiB at a time, from a buffer that it keeps | 2 |
| Beside nothing | 1 |

**The first change was taken, and undone.** On four cores of a quiet machine it gained nothing: 68 tries of 72 had a read of over 2 ms, against 69, and the median was 3.8 ms with and without it.
So something else holds the read there, probably the sync's copy. The last variant is the next to try there. It puts system calls into the store and changes what a device is given at once, and its cost to bulk writes was not measured.

With mirrors, on tmpfs and 16 quiet cores, three runs of the unchanged code gave these medians. They had no row beside nothing.

| Beside | A read | A write |
|---|---|---|
| A write of 32 MiB | 5.1, 4.9, 4.7 | 91, 118, 103 |
| A trim of 1 GiB | 1.6, 2.9, 1.0 | 1.8, 1.4, 3.2 |

A mirrored read also needs a neighbour's answer, and by reading its frame follows up to 768 KiB of the large write on the one connection. That was not timed apart.

### Writes wait for the journal's one order

A request enters the journal whole, so that no cut, takeover or power cut tears it. Recovery ends at the first hole, and a mirror's tail has none. So a later write is safe only once all 32 MiB are on the disk and at a mirror.
To do that in 2 ms would take 17 GB/s of each. Sent as 128 writes of 256 KiB, the same bytes held another write for 2.1 to 4.4 ms on the quiet machine's ext4, and a read for 0.5 to 0.7.

So other writes would have to go between a large write's records. To do that with today's records would give up whole requests. To keep them, a part must count only once a last record names it,
and recovery, tails, shipping, the backlog and the standby must all learn that, in new formats. That was not built. `test_a_large_write_holds_no_other_write` shows the bug.
