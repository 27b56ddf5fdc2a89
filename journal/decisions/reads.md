# Reads on several cores

## The problem

The loop read, checked and sent every cached read itself. One core gave 35 to 60 thousand reads of 32 KiB a second, a third of nbdkit's.

Every figure here is from **a shared virtual machine, beside compilers**: nbdkit alone varied by half between runs. They come from
`tidemark-lab bench ceilings --duration 400ms --kinds cached_reads,cold_reads --servers nbdkit,unreplicated`, with four volumes of 64 or 128 MiB on ext4.
No shard was mirrored, and every read was checked. Cells are thousands a second at depths 1, 16 and 128. Compare only within a table.

## The roofline

From profiles.

| Step | µs |
|---|---|
| Waking a thread on an idle core: what the waker pays; until it runs | 10; about 40 |
| Reading and checking 4 KiB; 32 KiB, from the page cache | 3; 10 |
| Copying 32 KiB into a socket | 4 |
| What must stay on the loop: receiving, planning, and judging whether the data may be shown | 3 |

So one loop can feed some 300 thousand reads a second. At depth 1, two wake-ups allow any server about 12 thousand.
**A hand-over that wakes a thread costs the loop more than the read does.**

## Options

One run each. The server and its clients shared seven cores.

| Way | Cached, 4 KiB | 32 KiB |
|---|---|---|
| nbdkit | 11, 205, 256 | 10, 153, 170 |
| Before | 12, 100, 146 | 10, 44, 55 |
| No zeroing of buffers, and a scan for marks that takes 51 ns a block for 296 | 11, 93, 136 | 10, 39, 60 |
| That, and ordinary workers send | 12, 97, 155 | 9, 48, 58 |
| That, and ordinary workers read, in batches | 12, 71, 178 | 10, 46, 84 |
| Both | 11, 71, 197 | 9, 53, 116 |
| Both, in smaller jobs | 11, 65, 175 | 11, 44, 78 |

Ordinary workers lost at depth 16, where the loop's two threads spent half a core on waking and switching. So *brief* jobs go to `os/helpers`:
the loop runs them itself until they take a third of its time. Then helpers take them, and look for the next for 100 µs before they sleep.
A slower sitting:

| Way | Cached, 4 KiB | 32 KiB |
|---|---|---|
| nbdkit | 8, 136, 186 | 6, 139, 142 |
| Before | 8, 79, 107 | 8, 29, 35 |
| Brief jobs of up to 13 reads, and no helper | 8, 54, 94 | 8, 33, 49 |
| Two helpers | 8, 93, 162 | 7, 56, 97 |
| Four | 6, 79, 172 | 6, 55, 87 |
| **Four, and up to four reads a job** | 9, 100, 245 | 7, 92, 113 |
| Four, and up to two | 9, 104, 201 | 6, 81, 120 |

Depth 1 seemed to lose by a helper, so one is now woken only if a second job waits.

A volume whose last job missed the cache goes straight to the workers that may block. So the loop seldom starts a device's read, and four reads share a wake-up.
One read a job gave 34, 61 and 52 thousand cold reads of 4 KiB at depth 128, where batches gave 70, 67 and 71.

## What it gave

The server had five cores, and the clients three others. In turn, three times.

| | Cached, 4 KiB | 32 KiB | Cold, 4 KiB | 32 KiB |
|---|---|---|---|---|
| nbdkit | 13, 206, 276 | 12, 149, 163 | 3.4, 53, 82 | 3.5, 25, 46 |
| | 12, 169, 215 | 11, 126, 132 | 0.5, 24, 95 | 3.1, 22, 23 |
| | 11, 152, 206 | 8, 116, 115 | 4.0, 54, 82 | 3.4, 22, 24 |
| Before | 9, 85, 135 | 8, 31, 33 | 4.3, 22, 44 | 4.2, 21, 21 |
| | 12, 116, 159 | 8, 32, 37 | 3.9, 23, 55 | 3.4, 20, 21 |
| | 9, 85, 109 | 5, 34, 35 | 4.5, 26, 51 | 3.2, 20, 26 |
| After | 12, 134, 283 | 10, 117, 135 | 4.1, 35, 98 | 4.1, 14, 43 |
| | 12, 113, 192 | 8, 82, 101 | 3.8, 38, 66 | 3.2, 20, 23 |
| | 12, 144, 270 | 11, 107, 124 | 4.5, 34, 81 | 3.1, 17, 24 |

qemu-storage-daemon was far behind nbdkit past depth 1, and was not run again.

**Depth 16 still misses, at 0.65 to 0.85 of nbdkit by the medians, and so do cached reads of 32 KiB at depth 128, narrowly.** A read returns to the loop between its data and its sending, as only the loop can say that it may be shown.
nbdkit's thread does all in one go. Cold reads of 32 KiB lost a little there, perhaps because the two of a job are answered together.

`bench host --rate 13500 --duration 3s --servers replicated`, on tmpfs, with the host on two cores and each image checked. In turn; other work took the cores in the last two runs.

| | Write p99, ms | Read p99 | The loop's µs for each write |
|---|---|---|---|
| Before, `--page-reads 0.6` | 8.1, 9.6, 8.7 | 5.1, 5.1, 4.9 | 65, 67, 65 |
| After, with no reads | 7.4, 5.9, 9.2 | | 60, 60, 36 |
| After, `--page-reads 0.6` | 5.8, 5.7, 84 | 5.4, 5.2, 73 | 65, 67, 40 |

The two builds differ in other changes too, and the noise hides what reads add to the p99. **At this load the loop's time did not fall:** such reads take too little of it to wake a helper.

## What it costs

Helpers that wait awake burn processor time: a fifth of theirs in one profile, and more at depth 16. They yield to any other thread. A light load wakes none, so its
cached reads still take the loop's time.

## The NBD side of a write

At 13,500 unreplicated writes a second, NBD took 13 µs of a write's 67: 5.8 in its one `recv`, 4.1 in its one `sendmsg`, and 1.7 to append it. Sessions, turns,
timers and allocations together took about 1. Nothing but the scan for marks was changed there. The rest of the 67 is mostly the journal's syncs and their wake-ups.

## What failed

- **One job in each turn of the loop.** Beside 13,500 writes a second turns are long, and the reads' p99 doubled. The loop now runs jobs for up to 150 µs.
- **A helper that slept on its own offer.** It offers a worker's next job itself, and the loop may have stopped looking. Found by reading.
- **Blaming the locks of the checksums' cache.** They took 2% of the helpers' time.
- **Not built:** sending from the job that read. That needs the verdict on a cut before the data is there.
