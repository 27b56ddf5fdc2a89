# Wake-ups on the way of a write

## The problem

A host takes one write at a time, so nothing batches. With durable answers, each write woke the loop,
then the journal's thread, then the loop again. At 20,000 writes a second on 8 hosts without mirrors
(tmpfs, a shared machine, one run each) the source's threads were scheduled 38,000 times a second, where
0.1.0's were 15,500 times, and took 2.3 cores against 1.75. 0.1.0 got there by syncing on the loop while
syncs were quick, which only tmpfs allows.

## Options

| Option | Verdict |
|---|---|
| Submit the sync through io_uring or Linux AIO | Not built. Only the one small frame could go that way; the syncs that fill the ring need a thread anyway. |
| Two threads in one `epoll_wait`, with a lock | Not built. Under load each event would wake the second thread only to find the lock taken. |
| Sync on the loop, and let a timer hand the loop over after 100 µs | Not built. No real disk is that quick, so it would only flatter tmpfs. |
| **Sync on the loop's thread, while a spare thread watches the epoll set** | The spare wakes only if an event comes during the sync. It costs two `epoll_ctl` calls for each sync. |

The spare must wait on the loop's own epoll descriptor, which Asio keeps private. So the loop is now
on epoll directly, level-triggered, which also saves Asio's call to re-arm a socket after each read.
Asio still runs etcd's client, look-ups, signals and HTTP, on other threads.

## What it gave

Unreplicated at 150,000 writes a second on a quiet machine, the serving threads were scheduled 145,000 to
147,000 times a second: once a write, as 0.1.0's with its shortcut (134,000 to 136,000). They took 8.5 to 8.9
cores against 7.4 to 7.5. Its effect on a real disk was not measured apart from the journal's.

It did not bring the peak within reach: [both builds run out of cores](../measurements/figures-of-earlier-builds.md#on-one-machine). In those runs
the source's loops took 10.4 to 10.9 cores, the standby's 3.6 to 4.6, compression 2.3 to 2.5 and the appliers 2 to 3.
The median lag was four to seven times 0.1.0's in two runs of three, and that was not traced. At 20,000 a second
the source's loops took 6.5 to 7.5 cores with no shard mirrored. Rehearsals of mirrors that then fail are the suspect.

## What failed

Timing beside compilers. Nodes at nice -15 still waited four times as long for a core as they ran.

Slow urgent jobs later lost their way back to the loop too, and io_uring was tried: see [serving](serving.md).
