# The load left replies unread

**How it showed.** At the peak on one machine, a write's p99 was 10 s or more, also counted from when it was sent. The worst hosts had ordinary rates, and some a p50 of 16 ms. libnbd took 27 µs a write, against 1.6 in a sound run.

**Cause.** libnbd reads one reply for each call, and the load called it once for each event. A thread that was behind sent 64 requests between two polls. So its busiest volume filled to 1,024 in flight,
with the answers lying in the socket. libnbd searches that list for each reply, so the thread got slower still. Earlier figures of that benchmark blamed the nodes for it.

**Fix.** `Driver::take_replies` reads until the socket is empty. The requests, their times and the way that latency is counted are the same.

**A first fix was wrong.** It called libnbd until no reply came. Some volumes then stood still for good, and the benchmark showed 130,000 writes a second with a fine p99, as unsent writes have no latency.
The likely cause: after a read that finds nothing, libnbd sends nothing until the next reply. The load now asks the socket first. Read a row's `given_up` before its latency.

**Test.** None but the benchmark: it takes a starved thread.
