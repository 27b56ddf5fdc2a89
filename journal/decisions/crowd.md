# Many nodes on one machine

## The problem

With 60 + 12 nodes on 32 cores, the peak gave a write's p99 of seconds, and [the mirror lane had made that worse](../measurements/lane-cut-and-vote-together.md).

## What a profile showed

`bench peak --volume-size 32MiB --duration 11s` on commit 3833b579 with switches, on 32 virtual EPYC cores and tmpfs. These are single runs in this order, with every shard mirrored and every image checked.
The early ones were also slowed by memory that the virtual machine had never touched. So the rows show where to look, and are no proof of any one gain.

| | Thousands/s | p50; p99, ms | µs: source; all nodes | Runs of the loop; of a lane, for a write |
|---|---|---|---|---|
| As it was | 79 | 1,812; 13,400 | 212; 292 | 1.58; 0.59 |
| No thread for the lane | 105 | 100; 9,400 | 155; 224 | 0.61 |
| Unreplicated | 150 | 0.28; 2.8 | 83 | 0.88 |
| Every core for every thread | 86 | 1,091; 13,200 | 204; 268 | 1.74; 0.68 |
| The second mirror is asked after eight usual exchanges, not one | 118 | 40; 9,000 | 153; 212 | 1.04; 0.42 |
| Every core, and no thread preempts when it wakes | 146 | 15; 2,250 | 125; 178 | 0.34; 0.23 |
| Every core, and the loop wakes every 2 ms at most | 140 | 8.5; 7,450 | 130; 179 | 0.60; 0.25 |
| That, with the late second mirror and no hand-overs | 133 | 13; 10,200 | 129; 181 | 0.40; 0.23 |
| Likewise every 3 ms, and at once for a mirror's answer | **149** | **4.5; 145** | 111; 155 | 0.39; 0.22 |

There were three causes.

1. **The load was last, and not a host.** The worst hosts had ordinary rates, and writes of the first second ended only with the run. 13 of the load's 16 threads were always running or waiting to.
   One that was behind sent 64 requests between two polls, and [read one reply for each volume](../bugs/the-load-left-replies-unread.md). It never recovered.
2. **Asking the second mirror fed on itself.** On a full machine many exchanges take longer than the mean, and each of those then [cost twice as much](hedging.md#a-limit-that-follows-the-spread).
3. **The loops spend whatever is left on wake-ups.** A lane that answers at once lets its shard make smaller frames. The scheduler favours threads that run little, so lightly loaded nodes get a turn for each write, and busy threads starve.

## Rounds

Where nodes crowd a machine, the loop looks for events only once a *round*. In between it wakes for its mirrors' answers alone, so a write waits for one round, and not for one at each step.
Timers fire between rounds. It encrypts up to 256 KiB itself, runs a sync of up to 1 ms itself, and [keeps no cores apart](cores-apart.md).
Its spare then looks for a hung sync every 20 ms, since waiting events would wake it for nearly every one.

| Question | Choice | Why |
|---|---|---|
| Who? | A node with at least eight of its config's nodes at this machine's addresses, and one for every two cores | [Rounds were dropped once](../measurements/processor-time.md#rounds), since beside a busy engine they only add milliseconds. The config tells the two crowds apart. |
| When? | While more threads want to run than there are cores, by `/proc/loadavg` every 10 ms | A loop's own wait says little: it averaged 0.3 ms in a collapse, and 0.4 in the best run. The count was 1 to 20 on a calm machine, and over 100 on a full one. |
| How long? | Up to 4 ms. It grows in 160 ms, and fades in 4 s. | The next surge finds it still long. |

**It gains a host with a machine of its own nothing, and changes nothing there.** In a crowd it costs a write up to 4 ms, and a cut's hold may end that much later than the 2 ms of the promise.
The simulator has no cores, and so no rounds. To the protocols they are a loop that wakes late, which it does have.

## What it gains

Commit 78e4e530 with `experiments/peak/switches.patch`, on 32 quiet virtual EPYC cores and tmpfs, after its memory had been touched and a run of 5 s.
*Before* switches off the rounds and the [changes to the mirrors' feeding](hedging.md#a-limit-that-follows-the-spread), and has the mended load. Runs of 30 s in turn, new first. Every image passed. Times are in ms.

| | Thousands/s | Given up | p50 | p99 | p99.9 | Slowest | µs: source; all | Lag p99 | Longest hold | Mirrored, of 60 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 142 | 29,236 | 25 | 12,751 | 14,361 | 19,426 | 138; 190 | 9,798 | 20 | 59 |
| | 150 | 0 | 8.1 | 411 | 503 | 1,012 | 128; 174 | 1,074 | 28 | 60 |
| | 148 | 0 | 12 | 3,154 | 10,066 | 14,811 | 128; 180 | 4,832 | 20 | 59 |
| **After** | 150 | 0 | 5.1 | 35 | 101 | 139 | 100; 149 | 340 | 12 | 60 |
| | 150 | 0 | 5.4 | 50 | 185 | 256 | 102; 151 | 453 | 11 | 60 |
| | 150 | 0 | 5.2 | 38 | 129 | 221 | 101; 150 | 331 | 8.4 | 60 |

Single runs of 10 s, each with one difference from *after*:

| | Thousands/s | p50; p99; p99.9 | µs, all nodes | Lag p99 |
|---|---|---|---|---|
| No rounds | 148 | 13; 2,315; 2,785 | 179 | 6,426 |
| The old feeding of the mirrors | 150 | 6.8; 185; 264 | 162 | 626 |
| The old load | 150 | 7.4; 1,124; 2,416 | 156 | 403 |
| Rounds of up to 6 ms | 150 | 6.2; 116; 178 | 139 | 369 |
| 110,000 writes due each second | 110 | 3.6; 13; 24 | 177 | 174 |
| All background threads as `SCHED_IDLE`, in both sites | 150 | **4.1; 14; 37** | 153 | 612 |

**The aims of 10 ms and 115 µs are missed.** The last row is the next lever. It needs a way back for a thread that starves, since a machine that stays full then ships nothing.
The worst host is now the busiest, with a p99 of 102 ms against the median host's 18.

| µs a write, in the first run | |
|---|---|
| Source | The loop 56, lanes 17, shipping 16, the applier 5, the journal 3 |
| Standby | The loop 21, the journal and TLS 11, the applier 9, unpacking 5 |
| Not the nodes | The load 27, etcd 9, the link 5 |

Six rounds of `tidemark-lab chaos` passed with rounds forced on.

### One host, where there are no rounds

Single runs of 8 s. On its disk at 13,500 writes a second, p50; p99 were 0.50; 1.18 ms for nbdkit, 0.57; 1.39 before and 0.59; 1.38 after. On tmpfs, of 80,000 due it took 71,000 before and 76,000 after, and fell seconds behind both times.

Without the lane's thread such a host was as quick: 0.53; 1.34 against 0.51; 1.33 at 2,500 a second, in runs of 4 s. But its neighbours are idle there. The thread stays, since it answers while a neighbour's loop is busy or between rounds.

## What failed

These runs of 10 s had a fault in the load, which left about an eighth of the writes unsent. They compare with each other, and with nothing else. Rounds were of 3 ms.

| | p50; p99; p99.9, ms | µs, all nodes | Lag p99, s |
|---|---|---|---|
| Rounds alone | 5.8; 36; 65 | 178 | 0.47 |
| With background jobs that wait up to 300 ms for a free core (`experiments/peak/deference.patch`) | 5.6; 31; 62 | 182 | 0.83 |
| That, and rounds of 4.5 ms | 6.6; 26; 41 | 169 | 0.80 |
| That, and rounds at the standby too | 5.3; 34; 73 | 181 | 0.95 |
| That, and no preemption | 4.8; 32; 87 | 180 | 0.91 |
| That, and cores apart | 5.5; 28; 64 | 178 | 0.81 |
| That, and the heap in huge pages | 5.6; 29; 55 | 182 | 1.1 |
| Rounds, and all background threads as `SCHED_IDLE` | 3.8; 18; 106 | 179 | 2.2 |

The machine was full between the surges too, so waiting jobs had used up their time when one came. They would also delay the standby's receipts, which the pacer takes for a full link.
`SCHED_IDLE` halves the p99, but leaves the recovery point to whatever is left over. A guess at its p99.9: a starved thread holds a lock.

## Yielding with a guard

`experiments/peak/guarded-idle.patch` makes a background thread `SCHED_IDLE` only while it works through a queue in rounds. A guard thread gives its share back after a limit, which also bounds the wait for a lock that it holds.
It ran the peak for 30 s on 36e4150e, in [a crowded sitting](../measurements/where-the-time-goes.md#release-030) whose noise is as large as any effect. Every image passed.

| | Thousands/s | p99, ms | Lag p99, s | Mirrored |
|---|---|---|---|---|
| As it is | 133, 150, 149 | 20,401, 1,913, 1,527 | 22, 4.0, 1.0 | 60, 60, 60 |
| A limit of 150 ms | 136, 92, 145 | 14,764, 27,380, 13,824 | 25, 27, 27 | 57, 16, 60 |
| Of 40 ms | 145 | 11,811 | 9.1 | 60 |
| Of 300 ms, with rounds of 2.5 ms | 144 | 15,435 | 26 | 60 |
| No guard | 138 | 20,938 | 18 | 39 |
| No `SCHED_IDLE`, but 9 nicer and slices of 1 ms | 145 | 10,872 | 5.6 | 60 |
| Only leisurely work, for 150 ms | 150 | 48 | 0.47 | 60 |
| Leisurely work for 300 ms, and the rest for 40 | 150 | 39 | 0.84 | 60 |

**Not kept.** Every run in which shipping waited for 150 ms or more collapsed. The last two rows did well, but are single runs, and no better than the 35 to 51 ms of a quiet machine without them. They are worth a quiet sitting.
The way back from `SCHED_IDLE` also needs a privilege, and a host with a machine of its own gains nothing.
