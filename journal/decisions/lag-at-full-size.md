# Shortening the lag on sixty machines

## The problem

On 60 + 12 machines the lag of 0.3.0 was 157 ms at p50 and 879 at p99. The aim was 90 and 220. **It is missed:** [the runs in turn](../measurements/full-size-after-0.3.0.md) have the figures, and each step's time.

## Method

Such machines differ from one minute to the next by more than most changes gain. So `experiments/lag/turns.patch`, on 2d81f85b, puts each change behind a switch, and the switches take turns of 10 s within one run.
It also traces each step of each cut. `turns_stages.py` and `turns_writes.py` read the results of `experiments/scale/separate-machines/peak.py`.

There were three sittings, each on other machines, at 150,000 writes a second. Compare only within one. A backlog can spill into the next turn, and a p99 rests on 20 to 50 s.
The second sitting's image passed its check. The first's was not checked, and the third's check was cut off, which also lost its trace.

## Options

The lag is as reported: p50; p90; p99 in ms.

| First sitting, 20 s each | Lag | The step that it aims at | Verdict |
|---|---|---|---|
| As it was | 152; 289; 410 | | |
| Ship up to a cut's mark while it is being placed | 345; 753; 914 | Bytes left at the cut fell from 104 to 37 KB. | No. Twice the syncs swamped one standby node. |
| Batches of 32 KiB, and no gathering at the standby | 168; 317; 751 | 104 to 46 KB | No, likewise. |
| Compress and unpack at the loop's priority | 145; 260; 404 | The wait for those threads had a p99 of 3 and 2 ms, and then of 3 and 1. | No. They were not waiting. |
| The period never stretches | 126; 236; 755 | It had not stretched: 39 cuts a second either way. | No change, so this row shows the noise. |

| Second sitting, 50 s each | Lag | The step that it aims at | Verdict |
|---|---|---|---|
| As it was | 132; 213; 324 | | |
| **Many batches in one turn, and swaps straight to etcd's leader** | **123; 190; 311** | A swap: 9; 14; 22 ms at a follower, and 6; 9; 16 at the leader. The relay on a cut's last shard: 7.6 ms on average, and then 4.9. | Both are in. |
| That, with checks within 2.4 ms and repeated at once | 124; 198; 338 | The last host placed a cut after 23 ms, not 26. | No. It gains nothing at the end. |
| That, with a cut every 15 ms | 132; 264; 421 | The last relay took 19 ms on average, and its sync 12, not 2.8. | No. The standby's syncs cost more than the period saves. |

| Third sitting, 50 s each, on badly starved machines | Lag | The busiest host's typical second: p50; p99 | Verdict |
|---|---|---|---|
| Two of four cores serve | 353; 737; 1,507 | 6.2; 30 | |
| Three of four | 322; 642; 997 | 4.7; 19 | |
| **All four do everything** | **276; 494; 695** | **4.5; 24** | In. |
| That, with up to four checks in flight | 311; 638; 3,531 | 5.2; 24 | No. |

### Many batches in one turn

In the first sitting the busiest shard's relay took 6 ms at p50, but 738 at p99, while four light shards between the same two nodes stayed under 61. More and smaller batches made it far worse.
A connection wrote one batch in each job, and read 64 KiB or one batch in each turn of the loop. So a stream's rate was bounded by the loop's turns, and that shard has 270 batches a second.

A bulk connection now writes up to 1 MiB in one job, if TCP can send it promptly, and reads up to 512 KiB in a turn. The tests are `BusyStream.*`.
The second sitting's standby nodes were less loaded, and there that shard's relay had a p99 of 24 and 26 ms with the old and the new rule. **So the gain in the case that led to it is not shown.**
A frame of under 256 KiB is now decrypted on the loop, where the limit was 128.

### Swaps straight to etcd's leader

A follower passes a write on, which is one more round trip. A client that has made 64 swaps asks each member whether it leads, apart from its writes. The gain is 3 ms where the client had begun at a follower, which is two times in three.
The test is `EtcdClient.ABusyWriterFindsTheLeaderWhereverItBegins`.

### No division of few cores

On the busiest host the loop ran for 422 ms of each second, and waited 388 for a core, while 1.2 cores were idle. It was kept to [two of the four](cores-apart.md), with its syncs and lanes.
That division was shown to gain only on eight cores, so it now begins there.

## Not built

| Option | Why not |
|---|---|
| A mirror ships for a slow host | A mirror has the records, but only the owner can place a cut. Of the 42 ms by which the last shard trailed the median in the second sitting, 21 had passed before it had placed the cut. Had every host placed within 9 ms, the last would still have taken 60 ms, not 77. |
| Relaying batches still compressed | This load shrinks only to two thirds, and the partner would need the stream's state and its references. |
| Naming a cut afterwards, from leader to leader | By arithmetic it hides 14 ms of placing. Every rule on which cuts a copy may offer would change. |
| Two swaps in flight | A commit waits 3 ms for the last one. |
| Committing a cut that only one copy holds | It would end most long stalls, but either copy could then no longer be promoted. |

## What stands in the way

- **The report adds 27 ms that no change can take out.** A cut is [dated by an ack](../../docs/formats/shipping.md#dating-a-cut), which is the link's 17.5 ms once more, and a survey takes a few round trips. The limit of 45 ms leaves that out.
- **A cut waits for the last of 72 machines.** In the second sitting nine tenths of the shards held a cut after 39 ms, and the last after 73. With no tail beyond that, the lag would be about 90.
  Two hosts that had lost 1.7 and 1.9 cores to other tenants were last in nearly half of the cuts. Without the six worst shards, the last still took 53 ms.
- **The p99 is stalls of whole machines,** of 0.2 to 1.5 s, about once a minute in the first sitting. Both copies must hold a cut, so by reading a commit waits for a stalled standby node for up to 0.85 s. A surge adds only 55 ms.
