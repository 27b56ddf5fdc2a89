# Background work and a full machine

## The problem

With 60 + 12 nodes on 32 cores, a write's p99 was seconds. Compressing, shipping and applying could wait for the end of a surge, and replies cannot.

## What was tried

`experiments/yield/rows.py` changes the nodes' scheduling from outside. A quiet AMD EPYC of 32 cores, tmpfs, 150,000 writes due each second, three runs of 11 s in turn, every image checked.
These are from before the mirror lane. *Background* is the sources' background threads and their threads for large messages, and all of the standby.

| | Thousands/s | Write p50, ms | p99, s | Source; standby, µs a write | Lag p99, s |
|---|---|---|---|---|---|
| As it is | 132 to 133 | 11 to 13 | 6.0 to 6.8 | 127; 54 | 0.7 to 1.1 |
| Serving threads on every core | 131 to 133 | 12 to 15 | 5.8 to 6.9 | 131; 54 | 0.7 to 0.9 |
| That, and the background 10 nicer | 105 to 132 | 8 to 13 | 4.8 to 8.9 | 145 to 189; 44 | 2.6 to 7.2 |
| That, with the standby on 12 cores | 134 to 136 | 7 to 10 | 4.1 to 5.2 | 135 to 157; 21 to 44 | 2.0 to 9.7 |
| That, but serving threads on their 20 | 131 to 135 | 9 to 12 | 5.2 to 6.5 | 133; 45 | 1.6 to 4.1 |
| Every core, 10 nicer, and a cut every 100 ms | 132 to 136 | 7 | 3.5 to 4.5 | 133 to 145; 39 | 1.7 to 6.4 |
| Every core, and the background as `SCHED_IDLE` | 98 to 105 | 3 to 4 | 11 to 15 | 208 to 219; 21 | 15 to 20 |

Starving the background does not help a machine that is full all the time. What it gives up, the sources take: their loops batch less, and a backlog costs more than a stream.
Under `SCHED_IDLE` half of the shards lost their mirrors. I had expected the 20 serving cores to be the limit, and they were not.

## Where the standby's time goes

5 + 2 nodes at the customer's rate for each host, in µs a write for both copies: the loop 22, applying 8 to 10, the journal 5 to 7, unpacking 4 and TLS workers 3.
In the loop, system calls take 39% and copying 10%. No function of the product's reaches 1%. Shipping takes 10 at the source, mostly in zstd, and its TLS 5.
