# Staging in layers: taking a backlog faster than the volumes can

## The problem

A spool of scattered pages drained at 59 MB/s on a link of 300, and at 7 to 12 with the standby on
the lab's disk. We blamed the applier's one sync for each step. A timeline
(`experiments/backlog/drain.py --timeline`) showed three other causes. Unless it says otherwise, each figure is one run on a
32-core machine that others kept busy.

| Cause | Seen as | Change |
|---|---|---|
| The measure | The old script's 400 MB were mostly the start. With the standby on tmpfs the link was full after 1.3 s. | A larger backlog |
| The pacer | It took TCP's slow start for a queue | See [pacing](pacing.md) |
| The standby's disk | It writes 19,000 scattered pages a second under fio, which is 77 MB/s. The link ran until the journal was full, and then stood for 2 s while a checkpoint synced. | Staging |

## Options

No applier can write scattered pages at the link's speed to such a disk. But the lag needs only that
they are durable and committed, and staging already was a sequential, promotable place.

| Option | Outcome |
|---|---|
| A larger journal | Moves the limit. The backlog of a burst is gigabytes for each shard. |
| Stage committed records too, in the one staging | Not enough: the next cycle that is larger than half the journal would wait until all of it had drained. |
| Two indexes over one data file, merged at each commit | Not built. Reads must see both during a merge anyway, which is all that layers need. |
| Layers, oldest first | Chosen. The superblock's one manifest became a list, which reads old stores as they are. |

| 600 to 1,000 MB of 4 KiB pages, standby on the lab's disk | From the first byte to the commit |
|---|---|
| Before, at a load average of 4 | 88 MB/s |
| With layers, at 36 | 178 MB/s |
| And the pacer mended, at 66 | 221 MB/s |
| The same with 1,200 MB, on an idle machine, twice | 249 and 257 MB/s |

The price is that those pages are written three times at the standby, and reach its volumes later:
after 16.5 s for 1 GB, where the disk alone would need 11 to 13.

The applier never looked behind, since the page cache took all that it wrote. So a standby's applier now
stays within 8 MiB of writeback, and leaves the volumes alone for a second once a quarter of the journal waits.

## Large trims

Punching 1 GiB out of a file of 262,000 extents is one call of 1.2 s on ext4 and 5 s on XFS. Writes
waited that long once the journal was full. A staged trim is one entry of the index, and drains 16 MiB of
data at a time between later records. The longest write is now 0.10 and 0.34 s.

## The write of 4.4 s

In an outage of 50 million scattered writes, 124 had waited over 1 s. We suspected the snapshots of the list of
changes. Timing each job showed none over 0.81 s of CPU, but most long ones took four or five times their
CPU even at normal priority: the machine was busy, and the applier had run at nice 10 throughout. A thread cannot take that
back, so `env::HurriedWorker` has two, and uses the other once a quarter of the journal could leave it.
The longest write was then 0.74 s, and none took over 1 s; the machine was also less busy (load 30 to 40, against 50 to 170).
The longest jobs that remained were steps of tens of thousands of zeroing records, so a step now has at most 8,192. The
run was not repeated after that.

## The applier

At 12,500 writes/s on tmpfs, the appliers and checkpoints of all three copies took 6.6% of the nodes'
CPU: 4.5 µs for each write and copy, with no function above a tenth of that. The loop took 70%. So
longer pauses between steps, which would delay drills and restores, were not built. With a journal of 64 MiB or more, steps may be 4 MiB instead of 2.

The kernel throttles background writeback, to protect reads, but gives a sync a deeper queue. With
`sync_file_range` made to wait, uniformly random cold writes went from 3,900 to 6,600 a second. That call
would swallow a write error, so a store whose journal fills calls `fdatasync` instead. In two
alternating pairs of runs, on a busier machine, that gave 4,600 to 5,300 against 4,000 to 4,800, where fio got 20,000
requests a second and each write needs up to four. Direct writes were not tried.

## Not done

A backlog of 250 MB took 3.3 s on the idle machine, against 1.1. The benchmark then read the lag once a second.
Reading it every 20 ms gave 2.4 s on the busy one, of which 0.16 were the reconnect. The pacer's window
grows by half in 100 ms, from 4 MiB, and a channel doubles its connections one handshake at a time.
Starting from the window that was last reached was not tried.

Staging, the backlog's saves, and the history's views and layers still keep bytes by extent each in
its own way.
