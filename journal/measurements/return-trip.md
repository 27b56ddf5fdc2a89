# The return trip and the daily work, at 800 volumes

## The problem

Every command had an end-to-end test of a few volumes. None had run at the customer's size, where a
command that visits nodes one by one, or a pin that 180 copies must reach, might miss its goal.

## The runs

`TMPDIR=/dev/shm tidemark-lab bench operations`: 60 hosts, 400 databases, 12 standby nodes, 16 MiB
journals, a history with a point a second, and a link of 300 MB/s and 35 ms. The load is 5,000 writes
a second (13.5 MB/s) of random data that is never overwritten. Volumes are sparse; a run writes about
2.5 GB. The machine has 32 cores, and other work kept its load average between 37 and 130.

Five runs. The first two ended at the last salvage: one because it was not built yet, and one for a
slip in it. So the rows about the past have three. The checker passed every image.

| What | Result | Goal |
|---|---|---|
| `drill start` | 0.61 to 0.81 s | 2 s |
| Median lag before, then during a drill | 81, 73; 74, 77; 102, 104; 123, 110; 122, 121 ms | Unchanged |
| `verify --repair` of one flipped bit | 2.3 to 2.6 s; 512 B repaired | |
| `reload` that adds, or removes, a volume | 8.6 to 14.9 s; longest write 0.16 to 0.70 s | No stop |
| `reload` that adds a host | 55 to 63 s; longest write 0.29 to 0.73 s; highest lag 1.6 s | No stop |
| Switchover, from any client's last write at the old site to the last one's first at the new | 0.45 to 0.97 s, in ten | 2 s |
| `salvage` of 54 MB | 0.7 to 1.2 s; exactly the bytes that were lost | |
| `rejoin` under load | 4.0 to 5.2 s; the link carried 0.73 to 0.75 of what both sites changed | 1.2 |
| `drill start --at` | 0.78 to 0.95 s | 2 s |
| `promote --at`, some seconds back | 3.1 to 3.4 s; the image was 0.2 to 0.8 s older than the time | |
| `salvage` after that | 5.0 to 5.2 s, for 69 to 78 MB | |
| `rejoin` after that, by checksums | 4.1 to 5.1 s | |

The rejoin's ratio flatters it. The deposed site's own writes went to fresh space, so they are undone
by zeroes. Against the promoted site's writes alone the link carried about 1.1, headers included.

Growing a volume and removing a host are killed half-way and run again, so their times are not whole.
A reload visits each of 72 nodes in turn, at about 0.13 s, or 0.8 s if the node restarts.

## What the runs found

| Symptom | Cause | Cure |
|---|---|---|
| After `promote --at`, the promoted image and the salvage lacked 160 sectors of the first volume | Known from the design review | See below |
| A `reload` that was killed and run again at once was refused | A node was still taking the first run's order | The command waits for it |
| `verify` put the source in doubt during a new volume's first copy | It compared a volume that the standby did not have yet. The simulator showed this one | Such a volume is listed as not compared |

## Salvage after a promotion in the past

| Option | Why, or why not |
|---|---|
| Keep the promoted site's history, which lists the overwritten places | Exact, and reads little. But the list must outlive the promotion on a node that may be lost, and a salvage without it would be short in silence. |
| Keep changed sets at the source for the whole window | A cost on every write, for a rare day |
| Compare the sites by checksums | Chosen. It needs no new state, and the rejoin after such a promotion reads everything anyway. |

It reuses verify's `ShardCheck`, with the deposed site in the source's place. The price: the promoted
site must be serving, and the export also holds the old content of what that site has written since.

Two things in `ShardCheck` suited only a few differences. It scanned the same 4 MiB again for each
run of differing blocks, and now makes one fine scan. And it could join a difference beyond what one
request may read, which would also have stopped a repair.

One run of the salvage test in `tests/recovery/test_history.py` failed within 8 s, on a busy machine, and its
message was not kept. It did not come back in over 100 runs, so its cause is unknown.

## Salvage after a promotion from old disks

A deposed shard listed from the last commit that it had heard of. With the standby's disks and etcd
rolled back, the promoted cut was earlier, and a committed write was in neither the image nor the
salvage. `rejoin` was right all along: it names the promoted cut's place in the old journal, and
compares if the backlog starts later. The new test checks both.

| Option | Why, or why not |
|---|---|
| The source stores the name of the last commit | It must be durable before each checkpoint, where a healthy backlog does no I/O. And names of different terms have no order, as numbers can be used again. |
| The epoch carries each shard's place | Every message and superblock holds the epoch, which would grow with the group. |
| Always compare | It reads both sites whole, on the ordinary day too. |
| Ask the promoted shard, as `rejoin` does | Chosen: exact, and nothing new is stored. The price is that the promoted site must answer. |

A random run found the opposite case. A node lost power, a stand-in shipped its tail, and the promoted
cut lay past the end of its journal. Its salvage held older content, which would have undone answered
writes. A comparison would export the same, so such a shard now gives nothing. A rejoin still compares.
