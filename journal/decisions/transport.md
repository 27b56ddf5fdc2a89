# Transport: filling a long link from the loop that also serves NBD

## The problem

One hot shard must be able to fill 300 MB/s over 35 ms, which takes 10.5 MB in flight. Linux lets a
socket's send buffer grow to 4 MB, and raising that takes a sysctl or root. Meanwhile most of 600
shards are quiet, the clock exchange needs the shortest round trip, and all of it shares one thread
with NBD requests.

## How it was measured

`build/src/platform/os/os_bench DIR HOST PORT --serve`, and then the same without `--serve`. The driver keeps
32 MiB unacknowledged, and a 1 ms timer shows how long other work would wait. The machine was a
32-core AMD EPYC guest under a load average of 30 to 47 from other jobs, so the tails include waits
for a core. The long link was a TUN delay line between two namespaces: 35 ms, `tbf` at 300 MB/s,
MTU 65000, BBR, default send buffers. No disk and no compression take part.

## One connection or several

Three runs each, alternating, in MB/s:

| Stripes | 20 KiB messages | 512 KiB messages |
|---|---|---|
| At most 1 (`StripeLimits::most_stripes`) | 78, 78, 79 | 79, 79, 79 |
| At most 8, doubled on demand (chosen) | 299, 286, 283 | 300, 300, 297 |

Four would only just carry the link, so the limit is eight. A channel widens only when all its
sockets are blocked, so a quiet shard keeps one connection. A slow receiver or a full link also
widens it, to no gain; that costs seven connections.

A stripe takes whole messages, which lets the receiver decrypt straight into the message. Cutting
them up would help only those of several MiB. A stripe gets a message when it has written the last,
and `TCP_NOTSENT_LOWAT` stops a slow one from hoarding them in its send buffer.

## Sharing the loop

OpenSSL reads from the socket with read-ahead, and writes into a buffer so that one `send` carries
four records. Anything over 8 KiB is written in turns of 64 KiB, from one queue for all connections,
so the wait for other events does not grow with the number of busy channels. Asio's `ssl::stream`
was not built or measured: it offers no such control.

| Loopback, four runs | Result |
|---|---|
| Sent by one core, 20 KiB messages, each acknowledged | 562 to 675 MB/s |
| Sent by one core, 512 KiB messages | 780 to 920 MB/s |
| Received by one core, 20 KiB; 512 KiB | 531 to 628; 707 to 1029 MB/s |
| Small message round trip | p50 27 to 94 us, p99 84 to 182 us |
| Worker round trip | p50 6 to 72 us, p99 44 to 130 us |
| Timer lateness, idle | p50 50 to 70 us, p99 119 to 149 us |
| Timer lateness, sending flat out | p50 115 to 153 us, p99 0.3 to 7.7 ms |
| Processor time of one stretch of turns (one run, instrumented) | p50 63 us, p99 149 us, p99.9 480 us |

The last row is why the tails of milliseconds are put down to the busy machine. At 300 MB/s the
transport takes 30 to 55% of the loop's core. That became the limit, and [jobs replaced the turns](off-the-loop.md).

One of the four runs had glibc's trim and mmap thresholds raised, on the guess that page faults in
fresh buffers were the cost. Sending went from 562 to 653 MB/s a core for small messages, and from
904 to 889 for large ones. That is within the spread of the other runs, so the defaults stay.

## Silence

Comparing "last heard" with the clock makes a process that was paused blame every peer on waking.
Silence is instead counted in timer ticks, of which a pause yields one, and unread bytes in the
socket count as heard. It is also counted for each stripe, since a dead one stalls the whole order.

## What went wrong

- The first striping test ran both ends on one loop. The reader got a turn for each of the writer's,
  the socket never filled, and the channel rightly never widened. The tests now give each node a
  loop, and stall the receiver.
- Any TLS error was blamed on the peer's certificate if OpenSSL held a bad verification result, even
  when the error was the peer's own alert. The test with no client certificate found it.
- Closing a channel when any one stripe was silent for the limit made a saturated link close it every
  3 s, probably because TCP had backed that stripe off. One stripe now gets five times as long.
- Counting silence during the handshake made callers of a busy leader give up work that it had
  queued. See [scale.md](../measurements/scale.md).
