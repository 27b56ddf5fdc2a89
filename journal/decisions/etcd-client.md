# Failing over between etcd members

## Problem

Every cut commits through one compare-and-swap, so a stuck call is lag. A request that etcd takes
just after its leader dies hangs for 5 to 7 s before it fails.

## Options

1. **Time out after 300 ms, close, and try the next member.** Not built. An etcd whose disk needs
   400 ms, or an operator whose handshake crosses the link, would never get an answer, and each
   timed-out swap would end as an error.
2. **Send a copy after 300 ms, and keep the first open.** Chosen. At most one copy of a swap can
   succeed, so "succeeded" is always true. "Moved" may be the work of our own other copy, and is
   then reported as an error.
3. **Read the key back and compare values**, to settle that last case. Not built: two writers may
   write the same bytes, and both would believe that they had won.

## Numbers

Three members of etcd 3.4.23 on loopback with mutual TLS, data in tmpfs, 20/200 ms timeouts, 2 kB
values. The 32 cores were busy with builds (load about 30). One run for each member and fault.

| Case | Time for a swap |
|---|---|
| Steady, 500 in a row | p50 2.2 to 3.6 ms, p99 11 to 15 ms |
| The member in use is killed | 336 ms once; the next 50 at most 13 ms |
| The member in use is paused | 631 ms once (two copies); the next 50 at most 11 ms |
| Another member is killed or paused | 3 to 5 ms |

No swap ended as an error. The runs did not record which member led, but the two slow ones fit an
election.
