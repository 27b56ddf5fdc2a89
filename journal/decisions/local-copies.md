# Local copies

## The problem

A source host that loses its disks is down until `restore` has pulled them across the link. To hand its shards to a neighbour instead, that
neighbour needs a current copy, which after a seal durably holds exactly that seal. It should cost the owner no second stream.

## Options

| Option | Why not, or why |
|---|---|
| The keeper of a tail applies it by itself | Judged by reading. A shard often has no tail there: in a site of two, with mirrors off, during the standby's first copy, and late in an outage. A tail also tells of no layout and no comparison, so a second protocol would be needed anyway. |
| Commit cuts among the local copies for good | Judged by reading. It gives a local image, but one host that is not stood in for would stop every copy's applier. |
| Keep `rejoin/tap` running for good | Built: `experiments/local-copies/second-stream.patch`. The owner reads and sends every byte a fourth time. |
| **The owner says what to apply, and the bytes come from the tail** | Chosen. A batch names a range of the tail, or carries it if there is none. The door, the inbox, layouts and the comparison are the standby's. It replaces the tap in a rejoin too. |

The stand-in's shipping became `takeover::TailShipper`, and a second one goes to the local copy. `ShardState` gained nothing: a source's record
with neither an image nor a served epoch says that a copy takes no cuts.

## What it costs

In the simulator, 10 s of load sent the mirror 6.5 MB. A second stream adds 6.4 MB to that. Naming ranges adds under 0.13 MB, which a test holds it to.

`experiments/local-copies/cost.py` loads east-0, and gives east-1, which keeps its copy, 300 writes a second of its own. Three hosts, all mirrored, shared
four cores and one disk, on a shared machine with a load average of 190. The volumes fit in memory, and each image was checked. Runs of 6 s took turns.

| Writes/s | Copies | Owner, µs of processor a write | Neighbour, µs for each of those | Owner's p99, ms | Neighbour's own p99, ms |
|---|---|---|---|---|---|
| 2,500, ext4 | One | 192, 234, 207 | 91, 114, 108 | 17, 12, 38 | 19, 11, 29 |
| | Two | 195, 234, 197 | 125, 142, 129 | 24, 19, 28 | 16, 17, 20 |
| | Two, by a second stream | 185, 133, 143 | 110, 126, 137 | 19, 2,684, 2,239 | 18, 344, 115 |
| 8,000, tmpfs | One | 68, 76, 72 | 26, 28, 24 | 121, 15, 79 | 16, 13, 12 |
| | Two | 69, 70, 55 | 42, 39, 36 | 195, 80, 2,197 | 24, 13, 67 |
| | Two, by a second stream | 77, 73, 76 | 42, 40, 42 | 474, 13, 1,560 | 29, 10, 35 |

So the owner pays nothing that these runs show, and the neighbour 11 to 34 µs a write. They cannot tell the two ways apart by processor time.
In the runs with a p99 of seconds the writes queued, which also makes each cheaper. All four had two copies, which puts more work on the same cores and disk.
**These latencies say nothing about the 1 ms.** That takes a quiet machine, and a disk for each host.

## What the first design lacked

- **Tails trimmed by the standby alone.** The standby can be ahead of a copy that gets a batch every 50 ms. Then 30% of the bytes went twice, and a lagging copy
  could not reach the seal. Tails now keep what a connected copy lacks.
- **A restore that gives writes up would overwrite their only copy.** The restored disk claims every earlier position, so its history does not show that. The era does, and the copy sets them aside.
- **A second copy cannot drop its image when the rejoin ends.** The other site's first cut may be far older, and a restore takes the later one. It waits until that site has passed it.
- **An inbox cannot be told "no cuts" by its record.** A floor of 2^64 goes out in acks, and senders raise their cut numbers to it.
- **Without cuts, an idle shard sends nothing,** so its copy would never learn that a comparison had ended. An empty batch says so.

## Tests

`testing/simulator/tests/local_copies_test.cc` fails with the second stream, without the second courier, with the old trimming, and if the copy takes
unanswerable records. `tests/hosts/test_local_copies.py` compares the volume files of real processes.

Of 1,200 seeds with `--with local-copies`, one failed. A site's other node had been removed, and its last one lost a file of its own shard before the reload.
It then waited for a config, and named a way out that the simulated operator does not take.
