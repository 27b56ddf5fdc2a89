# The lab's network

## The problem

The lab must give two sites a link of 300 MB/s and 35 ms that can be cut silently, cut single
members off inside a site, and stay reachable from the caller's shell. Several labs share a machine
during tests. The development machine's kernel has no netem.

## The delay

Earlier probes with iperf3, one run each, at 35 ms:

| Option | One stream | 60 streams | CPU (100% is a core) |
|---|---|---|---|
| wirefilter with vde_switch, MTU 1500 | 138 MB/s | 97 MB/s | 43 to 115% |
| TUN delay line with tbf, MTU 1500 | not run | 154 MB/s | 149% |
| the same, MTU 9000 | 298 MB/s | 298 MB/s | 57 to 75% |
| the same, MTU 65000 | 300 MB/s | 300 MB/s | 19 to 25% |

One stream had a 32 MB send buffer there. With the default 4 MB it gave 90 to 104 MB/s. The lab
leaves the buffers alone, since raising them would hide that limit from the product.

The cost is per packet, so the lab uses MTU 65000. The price is coarse loss, and coarse timing at low
rates: one packet takes 65 ms at 1 MB/s. The lab's own delay line has one thread each way. On a
shared 32-core machine, one run each with 8 streams:

| Asked for | iperf3 | Idle ping |
|---|---|---|
| 300 MB/s, 35 ms | 286 MiB/s (300 MB/s) | 35.9 to 36.1 ms |
| 50 MB/s, 80 ms | 47.6 MiB/s (50 MB/s) | 81.0 to 81.3 ms |

The netem path ran only under Debian's 6.1 kernel in an emulator. Delay, reshaping and the cut
worked there (35 ms asked, 36.7 ms at best; 100 ms asked, 102 ms). Its throughput is unmeasured.

## Telling members apart

An address for each member is not enough. Inside one namespace the kernel gives a connection to a
local address that same address as its source, so a rule on a member's address misses the
connections that it opens. etcd also checks a peer's source address against its certificate.

- *A namespace for each member* is the most faithful. It was not built: 600 hosts would need 600
  veth pairs, and more neighbour entries than the usual machine-wide limit of 1,024.
- *Binding outgoing sockets* needs every program's help, etcd's too.
- *A group id for each member*, which nftables maps to its source address, needs no help. It costs
  connection tracking on every packet; that cost is unmeasured. This is what the lab does.

Drops happen on arrival. A rule on the way out would fail a datagram's `send`, which a real outage
does not.

## Claims

A lab first makes one symbolic link under `/run` that points at its folder. All names and addresses
follow from that link's number, and process records lie beside it. So `down` needs nothing from the
folder, and a reboot forgets the pids along with the processes.

## A wrong guess

nbdkit stood in for a node at first, and vanished whenever `up` returned. The process handling was
suspected, but strace showed that Debian's nbdkit asks for SIGTERM at its parent's death even
without `--exit-with-parent`.
