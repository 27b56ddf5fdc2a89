# Sharing the link by what each shard can use

## The problem

On 72 real machines, under a cap of 300 MB/s, one starved standby node took the lag to 3 to 10 s. The time passed at the sources, before compressing, and for *all* shards.

[The pacer](pacing.md) gives the link to the oldest, by what they have waiting and in flight. A shard behind a slow standby is the oldest and has the most of both.

- Its bytes in flight lie at the standby, not on the link. They counted against the link's window, which left little for the others.
- Under a cap it got a rate in proportion to them, and did not use it.
- Every report changed every rate, so the leader sent 5,000 grants a second, from the loop that also answers the clock probes of the cuts.

At the peak the link has a seventh to spare, so each second that it idles takes six to make up.

## Options

| Option | Verdict |
|---|---|
| No rates while the group is under its cap | Not built. A surge would pass the cap by half until the leader heard of it. |
| Turn the cap into a window | Not built. The slow shard's bytes would use that up in the same way. |
| **Rates by use** | Chosen. A shard may claim a little more than it has lately delivered. One that is in debt to its rate may claim twice that rate. The oldest still go first. |
| **Count only what can be on the link** | Chosen. A shard whose round trip is far above the median has its bytes in flight scaled down to match. |
| Send a rate only when it has changed by a sixteenth | Not built. The rates would no longer add up to the cap. They change together instead: every 50 ms while a shard is in debt, and else every 0.5 s. |

## Figures

These are from the model in `bandwidth/tests/live_load_test.cc`: the product's pacer and clients, sixty uneven shards at 86% of 300 MB/s, and one seed. It has no TCP.
For 5 s, five shards' standby takes six tenths of what they write, and it then works off what it has queued at that pace. Ages are the greatest, until a cut has left the link.

| | Under a cap: the median shard's age, ms | Seconds until all are under 100 ms | Grants a second, in the calm | With no cap: age; seconds |
|---|---|---|---|---|
| Before | 2,355 | Over 15 | 4,820 | 790; 7.4 |
| Rates by use | 940 | 9.2 | 120 | The same |
| And only what can be on the link | **410** | **6.1** | 120 | **405; 5.2** |

The last shard's age is its standby's doing, and stayed at 3.3 to 3.7 s. Rates alone raised it by 0.4 s, as more was queued at that standby.
A surge under a cap costs the last shard 120 to 130 ms, where it cost 105 to 120: rates follow it more slowly.

## A busy host passed for a full link

One host wrote 36 MB/s into a link of 300, on four crowded cores. In one run of four, its cuts waited 150 ms at the source for seconds on end.
By reading, [the horizon](horizon.md) held them: the leader takes the link for full when all receipts are late, and only one shard had any.
It now needs three shards that ship. Fewer have little to put in order.
