# What the fixes of format 4 cost

`tidemark-lab bench host --servers replicated --rate 2500 --duration 30s --page-reads 0.6`, with `--set replication.mirrors=on` and `off`.
7dbe6635 and 864ac833 ran in turn, three times each, on 32 quiet virtual cores. The host's files were on a virtual disk, and its volumes fit in memory. Every image passed.
The report's p99.9 and slowest request were not kept.

| | Mirrored, before | After | Unmirrored, before | After |
|---|---|---|---|---|
| Write p50, ms | 0.65, 0.66, 0.63 | 0.65, 0.68, 0.66 | 0.95, 0.99, 0.88 | 1.11, 1.08, 1.11 |
| Write p99, ms | 1.85, 1.69, 1.70 | 1.82, 1.70, 1.90 | 2.02, 1.98, 1.79 | 2.56, 2.29, 2.52 |
| Read p99, ms | 1.56, 1.46, 1.41 | 1.59, 1.39, 1.46 | 0.86, 0.86, 0.75 | 1.34, 1.25, 1.41 |
| Processor time for a write, all nodes, µs | 591, 627, 587 | 619, 646, 614 | 481, 482, 451 | 715, 711, 722 |
| Reported lag p99, ms | 67, 68, 67 | 131, 127, 121 | 68, 68, 67 | 126, 132, 133 |

The unmirrored costs are those of the receipts. The lag's was not foreseen. By reading, the copy is no further behind: the two standby nodes each read a clock across
the link before they answer, and the time that a survey takes is added to its figure. A site of three nodes would not pay it. That was not run.

## Costs that were not measured

- A `restore` onto another machine, and a reload that removes a silent host's shard, take at least 4 s.
- Checksums take 0.8% of the data, up from 0.4%, and one more descriptor for each volume.
- A copy with a history flushes once more for each batch. A rebuilt copy also copies the history.
- A rollback sends 4 KiB of checksums across the link for each 2 MiB that have changed.
- Each node reads two others' clocks twice a second. A status takes one more round trip, which in a site of one or two nodes crosses the link.
- A write of over a quarter of the journal can wait for a checkpoint, and the shard's other writes wait behind it.
- A handover waits if both the owner and the shard's third voter are dead. With local copies, a host that stalls for over 1 s is stood in for, but restarts no database.
- A database that loses only some of its mapped devices restarts up to 5 s later.
