# Drills, verify and history

All three need the volumes as they were at a cut, while the applier moves on. [snapshots.md](snapshots.md) tells how they later came to share one log.

## Freezing a cut

| Option | Outcome |
|---|---|
| Hold the apply limit back for the length of the drill, and let staging take the rest | Not built. Staging folds, so it cannot give a second frozen cut (a verify beside a drill), it has no place at a source, and the end of a long drill would leave a long drain. |
| Save old content before it is overwritten | Chosen. The applier never waits for a view, and ending one is dropping a file. A drill's own writes are just more patches in the same map. |

A view's reads run on the applier's worker, one turn of at most 4 MiB at a time. That needs no lock,
and costs a drill the wait for one batch. An observer added while staging filled missed the staged
records, since `scheduled()` is then past the image; hence `Store::imaged()`.

## Agreeing on the cut

Copies store the commit every 200 ms, each at its own moment, so their appliers never rest at the same
cut. A cut in the future needs no coordination, and verify uses one. A drill must also work with the
source gone, when none comes. So it holds each applier for a moment and takes the highest commit.

History points cannot be ordered at all. A fixed stride of cut numbers was the first idea, but the
period varies from 25 to 250 ms. Each copy takes the first round-numbered cut in each interval of the
source's clock.

## Repair

| Option | Outcome |
|---|---|
| Mark the ranges in the source's chain | Not built. The chain's content is older than what a current sender has sent, so the shard would have to go by reference first, and both copies would get the data. |
| Read the range at the source and write it again | Not built. A race with a client's write would lose that write, at the source. |
| Patch the bad copy from the source's view | Chosen. The copy's own view says exactly which bytes replication has overwritten since the cut, and those need no repair. |

## Rolling back

Writing the old content through the journal would let a rejoin send only what changed, but a crash in
the middle could then not be repeated from the same truncation. The rollback goes straight to the
volumes instead, once a restart would replay nothing, and the rejoin pays with a full comparison.

The simulator found one bug here, in 6 of 8 seeds. A shard stores the new epoch before it rolls back.
After a power cut it took its history for that of another epoch, dropped it, and could never serve.

A first version of the seeded tests asked for a point every 500 ms in a window of an hour, and got one
every 7.2 s, since a window has at most 500 points. Most passed, on one or two points.

## At 800 volumes

One lab run: 60 hosts, 6 standby nodes, two copies, tmpfs, 64 MiB volumes, 8 MiB journals, a point
every 5 s, and the mail load asked for 20,000 writes a second. Other work kept the 32 cores at a load
average of about 95, and the load fell behind (18,741 a second, p99 2 s from submission), so these are
times on a starved machine and say nothing of write latency.

| What | Measured |
|---|---|
| `drill start`, three times | 1.04, 1.11 and 1.25 s |
| Median of 12 lag samples, before each drill | 155, 125 and 126 ms |
| The same, during each | 135, 131 and 138 ms |
| `verify` under the load, 1.96 GB | 3.5 s, no difference |
| `drill start --at "30s ago"`, after the load | 0.74 s |
| `promote --at "40s ago"`, after the load | 3.0 s |

The checker passed the last drill, the drill in the past and the promoted image.

## What it costs the lag

4 hosts, two copies, the shared disk, 16 MiB volumes that wrap, 5,000 writes a second for 10 s, at a load
average of about 55. The history has a point every 2 s. The drill takes a mail load of its own, at the
same rate. Three rounds, taken alternately; the checker passed each promoted image.

| | Lag p50, ms | Lag p99, ms |
|---|---|---|
| Neither | 75, 73, 69 | 138, 109, 166 |
| History | 74, 70, 68 | 114, 147, 231 |
| History and a busy drill | 73, 70, 67 | 245, 118, 93 |

The median does not move. The p99 varies too much on this machine to show a small cost.

## What the seeds showed

Each of the seven safety rules in `src/recovery/history` makes some test fail when it is removed. Three did not
at first, and got tests. Of 30 further seeds for each scenario one failed: the drill came out one cut
older than etcd's record, of which no node had heard yet. It now asks etcd too, for up to 300 ms.

## A point that one copy lacks

`promote --at` refused listed points with "its history does not hold cut N". We suspected a copy that gets a
cut after its commit, and that was true: such a cut becomes the image without ever being listed, so it made no
point. But it was the smaller cause. A copy that was away or behind at a point can never have it, and every
copy that was in step had to. So each restart of a standby node left points that nobody could promote
without stopping that node. Now one copy of each shard is enough, and it becomes the owner.
