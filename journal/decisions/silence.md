# Noticing a silent host

## The problem

A killed host's mail was back after 16.4 s, and a silent one's after 19.4 s. Of that, 15 s were `move_after`, which began only when the channels closed, after 3 s.
The target was 7 s for both. The lease's 4 s count from the seal, so the seal must come within about 1 s. But every day some process stalls for 2 s.

## Options

Judged by reading, unless a figure is given.

| Option | Why, or why not |
|---|---|
| A silence limit of 1 s on the mirrors' and the leader's channels | A close cannot be taken back. When a whole machine pauses for 1.2 s, every tail is lost, and a shard without etcd loses neighbours that it still needs. |
| Every node beats to the leader five times a second | 3,000 messages a second at 600 hosts, and one opinion only. |
| Count the lease from the last pong that the mirrors gave | It needs no earlier seal at all. But it changes what the lease rests on, in the same release as the vote on ownership. Not tried. |
| **The mirrors report silence, and the leader probes** | Chosen. Nothing is closed or sent until two mirrors miss the owner, and three nodes must agree. |

The seal is due at `move_after` less 4 s, and at least 1 s. So a shard with no local copy, or with the old 15 s, is sealed no sooner than before, and
`EverydayStall` holds for it unchanged. With the default, a stall of over 1 s costs a seal, but no database restarts: the owner unseals when it wakes.

A silent leader cannot seal itself. Its successor was elected after 2.4 s, which left too little. So its mirrors make their nodes look at the
election's key, and one takes it if it has stood still. A leader with a local copy therefore loses its lead in a stall of 2 s.

The real site of 60 hosts had pauses of 50 to 500 ms. An idle shard pings every 200 ms, so a pause must last 0.8 s to cost a seal.

## Where the heir's 1.2 s went

From `strace` of the heir, which slows it, with a round trip of 35 ms to the standby:

| Step | s |
|---|---|
| Apply the journal, graft, and open the store again | 0.23 |
| Wait for the dead owner, as one of its two peers | 0.3 |
| Greet the standby. It refuses once, to store the owner, and each call costs a handshake | 1.0 |

The guess had been two waits for the dead owner. There was one. The vote ended the greeting, and an heir no longer waits for one silent peer.

A client that asks `tidemark exports` then still took 7.1 s to find the heir of a frozen host, against 5.6 s for a killed one. Each call waited 1 s for the frozen node, or 10 s if it met the heir starting.
It now waits 0.2 s at first, and looks again before it settles down to the long wait.
