# Six hundred hosts

## The problem

With 600 hosts and 60 standby nodes on one machine, no cut ever committed. The leader's core was
full, most nodes could not reach it, and etcd used 4.6 cores.

## Starting up

The first guess was a storm of handshakes at the leader: three channels from each node, each given
up after 1 or 2 s of silence. So callers now wait their turn for up to 10 s and back off at random,
handshakes have their own queue, 4,096 may be under way, and a leader that is gaining callers does
not resign. With only that, still nothing committed in 90 s.

The logs then showed a storm at etcd. A call that was slow for 300 ms opened another TLS connection,
up to seven, and all were thrown away at 2 s, so a slow etcd stayed slow. Now a handshake outlives
its call, copies are 1 s apart after a failed call, nodes start on different members, and a large
site reads the leader key less often. With both sets of changes the lab is ready in 35 to 70 s.
Which of the first set are needed was not tested.

## How the load grows

A tenth as many standby nodes as hosts, 13 volumes a host, 8 MiB journals on tmpfs, and 10,000
mail-like writes a second for 15 s. One run each, on 32 cores shared with other jobs, at a load
average of 92 to 112. Every promoted image passed the checker. CPU is in percent of one core, idle
and then under load.

| Hosts | 60 | 200 | 600 | 600, later |
|---|---|---|---|---|
| Source's leader | 9, 38 | 20, 68 | 34, 43 | 54, 69 |
| Source's etcd, all members | 19, 48 | 25, 45 | 16, 64 | 52, 74 |
| Target's leader | 3, 23 | 6, 29 | 11, 20 | 15, 12 |
| Target's etcd | 14, 28 | 16, 26 | 21, 27 | 23, 24 |
| Median source node | 0.55, 5.9 | 0.51, 2.9 | 0.35, 0.50 | 0.78, 1.7 |
| Median standby node (ten shards) | 1.6, 14 | 1.7, 9.3 | 1.1, 2.0 | 3.0, 4.4 |
| Complete / marked cuts | 641/651 | 433/444 | 112/218 | 128/220 |
| Lag p50 | 91 ms | 147 ms | 0.9 s | 2.5 s |
| Lag p99 | 180 ms | 327 ms | 3.9 s | 5.6 s |

The first three columns are from before mirrors, and had pacing's reports and grants slowed by
1 + shards / 100. The last is commit 2d115e0, with mirrors and without that change.

An idle source node meets the goal of 1% of a core. **The goal of 250 ms at 600 hosts is missed.**

## What limited it then

The source's leader is one thread, and its profile is flat: most is the kernel sending small
messages and waking their readers. A cut costs it four messages a node, and keep-alives and pacing
come on top. So it now sends no keep-alive where a message has just gone, and a large site gets
longer silence limits, earlier announcements and more time for its verdicts.

In these runs the leader also competed for a core with three times more work than the machine has,
and about half the cuts failed. How much of that remains on a quiet machine is not known. The next
steps would be one connection for the three services, and relays that gather verdicts.

## A second look

`bench steady --hosts N --databases 20N/3 --standby-nodes N/10 --journal-size 8MiB --volume-size 2MiB
--rate 10000 --duration 15s`, on tmpfs and 32 cores, with the lab in one scheduling group. Other labs
were running, but no compiler. One run each, and every image passed. CPU is in cores.

| Hosts | 60 | 200 | 600 |
|---|---|---|---|
| Period, ms | 25 | 40 | 120 |
| Busiest source node; all of them | 0.32; 5.8 | 0.50; 9.7 | 0.74; 11.8 |
| Busiest standby node; all of them | 0.27; 1.4 | 0.27; 3.6 | 0.19; 4.4 |
| Busiest etcd member; all six | 0.24; 0.93 | 0.25; 0.91 | 0.30; 1.05 |
| Cuts that completed | 100% | 99.99% | 96% |
| Lag p50, p99, ms | 59, 72 | 83, 122 | 344, 965 |

**The goal of 250 ms at 600 hosts is still missed.** Four more runs at 600, beside other work, gave
187 and 1,490 ms, 212 and 570 ms, 1.0 and 2.5 s (with `perf` and a second watcher), and 9 and 29 s
(beside 32 compilers). At 125 µs a node and not 200, one run gave 394 and 1,410 ms, so the period stays.

etcd's load is flat, since each node's intervals grow with the site. The source's leader is mostly in
the kernel and in TLS. At 600 hosts hundreds of threads waited to run while a quarter of the machine
was idle, and writes took 13 ms at the median: every node wakes for a cut in the same instant. Up to
577 shards then gave up their mirrors. How much of that separate machines would show is not known.

| Change | Effect |
|---|---|
| A standby node reports when its slowest shard moves | 17 reports a cut from each node became at most 2, simulated. At 150 hosts on 8 cores the busiest standby node went from 0.21, 0.21, 0.21 cores to 0.16, 0.16, 0.16. Lag p99 was 124, 122, 112 ms and is 110, 124, 157. |
| The leader announces to eight nodes a loop turn | At 60 hosts, write p99 on its own host went from 4.4, 5.8, 3.3 ms to 3.2, 3.9, 3.3. Lag rose by 1 ms. |
| One timer less for each cut on each node | Not measurable |
| The warden skips its pass for a report that brings only a serial | That pass showed in the leader's profile at 600 hosts. Two runs with it, beside compilers and tests, gave a p99 of 3.9 and 5.6 s with 40 and 59% of cuts complete, so its gain is unknown. |

Sampling the lag every 10 ms costs the standby 0.3 cores for 150 shards, mostly in copying each
shard's layout. Not built: three messages a cut in place of four, by letting the leader check the
opening edge from the verdict's own arrival.

## A third look

With paced checks, at 600 hosts and beside other work, four runs gave a lag of 178 to 254 ms at p50 and
0.4 to 1.2 s at p99, with 95 to 97% of cuts complete. A trace of one showed a cut decided 30 ms after
its time, and that every failure was an announcement that came too late for some node, with 90 ms of lead.

So we announced 300 µs ahead for each node, not 100. Runs of 12 s, in turn, on another, quiet machine of 32 cores:

| Lead | Lag p50, ms | p99, s | Cuts that completed |
|---|---|---|---|
| 60 ms, and what late cuts add (kept) | 499, 482, 453 | 1.46, 1.91, 1.36 | 84, 82, 89% |
| 180 ms | 457, 432, 570 | 1.38, 1.24, 1.31 | 83, 91, 86% |

That is too little to tell from noise, so it was dropped. There the busiest source node took 0.85 of a
core, against 0.53 on the first machine. **The goal is still missed.** Next we would give the cuts of a large
site to [a deputy](../decisions/cut.md#a-deputy) whatever its bounds, so that cuts and pacing have a core each.
[Alone on the first machine](one-machine-runs.md#on-a-quiet-machine), the goal was later met.

## What position notes cost

Idle, a source node of 60 takes 0.59, 0.55 and 0.48% of a core, the leader included: notes go only
when a journal grows. Under load they show. With 6 unmirrored hosts at 15,000 writes a second, the source
took 0.96, 0.89 and 0.95 cores, and 0.76, 0.84 and 0.72 in a build with next to no notes; etcd took
0.39 against 0.26. That is 2.6% of a core for each busy unmirrored shard. They stay as they are: telling the two
peers in turn would halve it, but doubles the window when one is away.

## A new leader

The longest write on any host when the leader is killed, at 2,000 writes a second on 8 quiet cores:

| | 5 hosts, ms | 20 hosts, ms |
|---|---|---|
| Handshakes in turns on the loop | 7.3, 8.6, 5.7 | 24, 8.7, 32 |
| On a thread of their own | 1.3, 1.2, 1.8 | 4.1 to 21 in eight runs, four over 10 |
| And the descriptor table grown at the start | 1.9, 2.3, 3.4 | 3.3 to 9.4 in eight runs |

In the second row the loop was not running during the long waits. The guess was the handshake thread's
priority, but both other priorities did no better. The kernel waits for an RCU grace period whenever a
process with threads outgrows its descriptor table; that was inferred from the cure, not traced.
With 60 hosts on those 8 cores the longest write is still 23, 12 and 15 ms.

On 32 quiet cores, `experiments/scale/lose-the-leader` gave 7.1, 6.7 and 9.1 ms for 60 hosts, and
4.0, 5.7 and 7.7 ms in the seconds before the kill. At `fa0caf6`, before paced checks and shared beats,
it gave 8.3, 9.9 and 17 ms, the last while the host took processor time. Nothing was changed for this
figure: the 23 ms seem to have been a want of cores.

## What wakes an idle node

One of 60 woke 137 times a second, and its profile was flat. By its sockets' counters and its timers:
about 55 for messages, most of them keep-alives on 13 channels; 41 for those channels' timers; 10 for
the mirror guard; the rest for four cuts and two calls to etcd.

Up to 16 channels now share a beat, so their timers fire together, and so do the keep-alives that a
neighbour sends. With one beat for all, a leader would stop to tend 240 channels at once.

| `bench idle --duration 8s`, 32 cores, in turn; % of a core, mean of 60 with the leader | | | |
|---|---|---|---|
| Before | 1.13 | 1.03 | 1.76 |
| After | 0.92 | 1.00 | 1.25 |

The host took processor time from the third pair. That is at the goal of 1%, not safely under it. Fewer
keep-alives would make a short pause look like a death, and rarer idle cuts would raise the idle lag.

## Commands in a large group

`tidemark-lab bench control` times `status`, `reload` and `promote` at 100 hosts and 4,000 volumes. `reload` was the worst: it handed the config to one standby node at a time, and asked the
whole site several times after each. Now nodes that share no shard take it together, which is two or three turns at any size. A command also spent 3.6 ms on each of its handshakes, on one thread, and now has four.

The old and the new command in turn, on one idle lab of 30 + 12 nodes and 1,200 volumes, on four cores of a shared machine:

| Seconds | Before | After |
|---|---|---|
| `reload` that adds a volume | 5.5, 6.0 | 2.1, 2.8 |
| Of that, the standby's turns | 3.9, 4.4 | 0.7, 0.8 |
| `status` | 0.72, 0.57 | 0.35, 0.47 |

With 4,000 volumes on 20 + 10 nodes, under a load that filled those cores, `reload` took 25 s and then 17, `status` 2 to 3 s, and `promote` 0.9 to 1.2 s.

**Reports and commits were left as they are.** They name shards, not volumes: the record has 8 bytes for each, and a profile under load showed none of their code. What does grow is the config,
which every command fetches from each node of its site.
