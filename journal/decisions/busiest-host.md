# The busiest host on a slow network

## The problem

[At full size](../measurements/where-the-time-goes.md#the-busiest-host-waits-for-its-clients-depth) one log volume has 8,000 writes a second, and 12,000 in a surge. Its client keeps 64 in flight, which allows 5.3 ms each.
They took 5.2 to 12 ms, beside a round trip of 2.2 to 6, and the rest passed in the client's queue.

## What was built

Both rules hold only while a usual exchange takes 1 ms or more, and the node is in no [crowd](crowd.md). So a crowded machine sends the frames that it did, and so does a quick network while its exchanges are quick.

| Rule | Why |
|---|---|
| A neighbour gets a frame once it lacks 16 KiB, and 0.25 ms after the last such batch at the earliest. It was 128 KiB. | A busy shard's write then takes the quicker of two round trips. Frames stay under the 40 KiB from which a job sends them, and no ack is read meanwhile. A typical host sends a quarter more frames. |
| A timer ends the gap between two frames. | A client that has used its depth causes no other event, so its last writes waited for two round trips. |

The tests are `Messages.OnASlowNetworkAClientsLastWrite…` and `Messages.OnASlowNetworkABusyShardsWrites…`.

## Each change alone

`experiments/busiest-host/run.py` loads one host over TCP with 13,600 writes a second, 59% of them on one log. Its neighbours are behind the jittery network of `tidemark-scale`.
The host and its load had four cores of a quiet machine. `switches.patch` there chose the rules. Each cell has three runs of 21 s, in ms since a write was due. All were mirrored, and every image was right.
A bare round trip took 2.6 ms, and 7.8 to 9.1 at p99.

| On tmpfs | p50 | p99 | µs a write: the host; both neighbours |
|---|---|---|---|
| Before | 3.8, 3.8, 3.8 | 10.2, 10.6, 9.8 | 71; 21 |
| The timer alone | 3.7, 3.8, 3.8 | 9.4, 9.6, 10.4 | 71; 20 |
| And 16 KiB to the first neighbour only, as a review proposed | 3.6, 3.7, 3.8 | 9.2, 8.9, 9.6 | 73; 22 |
| **And 16 KiB to both** | **3.3, 3.3, 3.4** | **9.3, 11.3, 8.8** | 78; 24 |
| 8 KiB to both | 3.5, 3.4, 3.5 | 9.2, 8.9, 8.9 | 79; 29 |
| 16 KiB to both, and no frame by a job | 3.4, 3.3, 3.3 | 8.9, 8.5, 8.7 | 76; 25 |

| On ext4 | | | |
|---|---|---|---|
| Before | 3.8, 3.8, 3.8 | 9.2, 9.4, 9.6 | 93; 21 |
| **Both rules** | **3.4, 3.4, 3.4** | **9.0, 9.0, 8.8** | 99; 25 |

The timer matters to a client that is alone and shallow. This is `tidemark-scale --seconds 30 busiest --depth 8 --rate 2200`, whose surges ask for more than a round trip allows:

| In simulated time | Since due: p50; p99 | Since sent: p50 | Frames a second |
|---|---|---|---|
| Before | 9.9; 88 | 2.9 | 953 |
| The timer alone | 4.0; 69 | 2.7 | 1,180 |
| Both rules | 3.3; 40 | 2.6 | 1,556 |
| Every write to both | 2.7; 24 | 2.4 | 3,526 |

The last row would nearly triple a typical host's frames, on machines where some are starved already.

On a quick network a busy loop can make exchanges slow too. `bench host --rate 13500 --duration 30s`, on tmpfs with two cores for the host, took 86, 87 and 85 µs a write at the source, against 84, 84 and 83.
Its p99 was 3.6, 3.8 and 3.5 ms, against 3.2, 3.8 and 3.7.

## What failed

**The wrong guess was that a write waits for two round trips.** With cores to spare it waited 0.3 to 0.5 ms for its frame, and neither the simulator nor the quiet machine fell behind before the change.
The full-size figure showed only when the whole lab shared four cores of a busy machine: 5.4 to 6.0 ms in flight, and a p99 of 62 to 190 ms. Of those 5.8 ms, 0.5 passed before the frame left, 3.5 until its ack was read, and 1.7 outside the front end.
So most of what exceeds the round trip is threads that wait for a core.

- A frame for every write was slower in the simulator, at 3.0 ms against 2.7. A connection keeps its order, so each frame waits for the slowest before it.
- NBD by a Unix socket was no quicker than by TCP. No connection was held by its congestion window, and Nagle's algorithm is off on all.

## At full size

One run each, on 60 + 12 machines of four cores. The runs were not in turn, and other tenants took 0.2 and 0.4 cores from this host.

| The busiest host; ms | Since sent: p50; p99 | Since due | A round trip | The loop's main thread waited for a core, in each second |
|---|---|---|---|---|
| Before | 6.4; 17 | 7.9; 3,221 | 3.1; 11 | 236 |
| Both rules | 3.9; 20 | 4.1; 1,527 | 2.3; 31 | 388 |

**So these rules alone miss the target.** Over a core was idle in both runs, while the loop, the syncs and the lanes [kept to two of the four](cores-apart.md).
