# Writing volumes back at a steady pace

## The problem

The source applies a tenth of a second's writes at once, and then had the kernel start them all. A journal's sync on the same device waited behind that queue.

## Options

| Option | Outcome |
|---|---|
| Wait inside the applier, after each write | Not built. Reads for the backlog and for drills share that thread, and would wait for a slow disk. |
| Lists of dirty ranges in each volume | Not built. Checksum files and staging make the same bursts. |
| **Chosen:** each file notes its writes, and `start_writeback` hands them over four at a time | No caller changes. The depth doubles every 20 ms of a round, so a slow disk soon gets a deep queue. An applier that is behind syncs at once, as before. |

Waiting with `sync_file_range` uses up the file's report of a failed write, so `fdatasync` would then succeed. `PacedWriteback` keeps that failure for the next sync.

## Measured alone

With the method of [the journal's runs](one-flush.md#frames-in-flight), a stagger of 300 µs, and three runs in turn. A write's p99, in ms:

| | 2,500/s | 13,500/s | 13,500/s, unreplicated |
|---|---|---|---|
| All at once | 1.4, 2.3, 2.1 | 4.5, 6.4, 6.3 | 2.5, 3.4, 3.6 |
| Paced | 1.9, 1.5, 1.9 | 5.5, 5.8, 4.7 | 2.3, 2.6, 2.2 |

Only the last column's gain is steady. In one earlier quiet run, replicated at 13,500/s, depths of 1, 4 and no limit gave 3.6, 4.5 and 6.1 ms. A slow disk was not measured.

## One small piece at a time

In an outage the spool and the applier each write several megabytes at once, and [nearly every slow write](cores-apart.md#what-the-trace-showed) met that.
A frame waits behind what the device has twice: for its writes, and for its flush. With that file's method, a write's p99 in an outage at 13,500/s:

| Sitting | Writeback | p99, ms |
|---|---|---|
| 1 | Four writes of up to 1 MiB | 3.9, 3.8; one run starved |
| | One of up to 64 KiB | 3.2, 2.6; one run starved |
| 2 | One of up to 32 KiB among all files | 2.8, 2.3, 2.4 |
| 3, cores apart | One of up to 64 KiB, both doubling as before | 2.7, 2.4, 2.6 |
| | **That, and no call gives the cache more than 64 KiB** | 1.9, 1.8, 2.0 |

Smaller pieces had seemed useless because the kernel did not make them. By reading: ext4 now keeps what one call wrote as one large folio, and writes all of that back for any part.
One turn among all files was not chosen, as a hung disk would hold up the writeback of the others.
