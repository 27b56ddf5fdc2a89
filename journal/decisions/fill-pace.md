# The pace at which a new copy is filled

**The problem.** A move filled its joiner as fast as the windows allowed: 8 MiB in flight at the source, and 32 MiB at the standby. The joiner's disk also holds other databases' journals, whose syncs waited behind that.
`tidemark-lab bench move` shows it. In one run with 2 GiB, on four cores and one shared disk, the other hosts' p99 rose from 6 ms to 33 at the source's move, and to 400 and more at the standby's.

| Option | Outcome |
|---|---|
| A fixed rate | Not built. No one rate suits both an idle NVMe disk and a busy network disk, and an option would leave the choice to the operator. |
| One batch at a time, and a rest as long as it took | Not built. By arithmetic, disks of 5 ms would get 10 MB/s, though distance hurts no client. |
| The joiner reports its clients' latency | Not built. It needs a new field, and misses the feeder's disk and the network. |
| **A gap that grows with the batches' own waits** | Chosen. It needs no message, and both feeders share it. |

[`FillPace`](../../src/replication/ship/fill_pace.h) starts a batch of up to 256 KiB every four times the mean wait, but every 0.5 to 8 ms: 500 to 32 MB/s. At most eight are open, so a live batch waits behind 2 MiB at worst.
The bound of 8 ms is a trade. A disk that is always busy still gives up 32 MB/s, and a full volume of 4 TiB then takes 38 hours.

Only a joiner is paced. A member that was merely away catches up at full speed, since it lacks little and the shard is short of a copy meanwhile.

**What failed.** Timing it on a machine that was also compiling: the p99 in calm was 500 ms. A system test of the benchmark failed 6 of 20 runs with four labs on four cores, and was left out.
In the two failures that were read, `move` refused a starved node or found none that answered.
