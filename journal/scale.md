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

## What limits it

The source's leader is one thread, and its profile is flat: most is the kernel sending small
messages and waking their readers. A cut costs it four messages a node, and keep-alives and pacing
come on top. So it now sends no keep-alive where a message has just gone, and a large site gets
longer silence limits, earlier announcements and more time for its verdicts.

In these runs the leader also competed for a core with three times more work than the machine has,
and about half the cuts failed. How much of that remains on a quiet machine is not known. The next
steps would be one connection for the three services, and relays that gather verdicts.
