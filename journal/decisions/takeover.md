# Keeping cuts going without a source node

A cut needs every shard, so one dead node of 60 froze the recovery point of all. Skipping its shard
is wrong: it may have answered writes that never crossed, and other hosts' writes depend on them.

## Choices

These were decided by reasoning; only the one taken was built.

| Question | Options | Taken, and why |
|---|---|---|
| Who stands in | A neighbour; the leader | The leader. A neighbour needs an election of its own to be replaceable, and a node that was alone has none. Tails are small, so the leader carries little. |
| Ship or seal first | Ship, then seal; the reverse | Seal first. If shipping came first, a node that returned in mid-takeover could not know what had been shipped, and would have to wait for both neighbours before serving. |
| Where a tail begins | At the journal's head, usable once the target passes it; at what the target holds | The second, refilled from the journal. A shard is then safe the moment its key says mirrored, and the key needs no start. |
| Records that a power cut took | Append them under a new incarnation, with an alias in etcd; under the old one | The old one. An alias needs a chain of them if the node dies while appending. The cost is that a stand-in's positions carry no hash. |
| Fenced tails | In memory; on disk | On disk. Without it, a restart of both neighbours leaves a returning node short of what the target has, for good. |
| The target is ahead of both tails | Seal at the target's position; never let that happen | Only records that a neighbour has are shipped. A stand-in that finds more at the target stalls, which also guards against a stale seal. |

## What mirrors cost

`tidemark-lab bench steady --hosts 16 --standby-nodes 4 --rate 40000 --duration 10s --set
replication.mirrors=MODE`, with mail content (1.45 times under zstd) on tmpfs, in a 32-core AMD EPYC
virtual machine. Modes alternated, and every image passed the checker.

| Version and machine | Mode | Source cores | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| Each turn to both neighbours (17f39cb); nothing else running | off | 4.4, 4.3, 4.8 | 0.23, 0.22, 0.39 | 2.1, 2.4, 13.1 |
| | on | 11.1, 11.0, 11.1 | 0.50, 0.57, 0.48 | 2.8, 4.3, 2.8 |
| The second neighbour in 2 ms batches; other work running, load average about 30 | off | 4.3, 4.7, 4.8 | 1.6, 0.42, 0.25 | 30, 7.9, 3.5 |
| | on | 7.6, 7.6, 6.7 | 1.8, 1.9, 2.9 | 12, 14, 26 |

The guess was that a message a turn would be cheap. At 2,500 writes a second on each host a turn is
about one write, and the first version added 165 µs of CPU to each. Batching for the second
neighbour, whose answer is needed only if the first fails, brought that to about 70 µs. Its price is
that a write no longer gets the faster of two answers. The latencies of the last two rows mostly
show the other work, so that price has not been measured. In the first two rows the median p99 rose
by 0.4 ms, but one run rose by 1.9 ms; the host took the CPUs away during that one and the 13.1 ms
one. No source node passed 34 MB.

Batching first broke a test: a burst of half a small journal pushed records out before the second
neighbour had been sent them. A batch now also goes at 128 KiB.

## Losing a machine

`pytest -s tests/hosts/test_takeover.py`: 5 hosts, 2,000 writes a second, a 35 ms link, the first version
on the idle machine, one run each. A failover afterwards lost nothing in any of them.

| Fault | Peak lag: leader, other node | Longest write on any host: leader, other node |
|---|---|---|
| Stopped | 1.9 s, 0.18 s | 18 ms, 8 ms |
| Killed | 1.8 s, 0.28 s | 22 ms, 8 ms |
| Paused | 1.9 s, 2.2 s | 22 ms, 9 ms |
| Cut off | 2.6 s, 2.3 s | 13 ms, 8 ms |
| Wiped, and started at once | 0.37 s, 0.24 s | 8 ms, 10 ms |

The leader's loss costs an election, and a silent node costs the 2 s that the cut leader waits for
it. The writes over 10 ms were on the new leader, whose loop spent up to 30 ms on end in TLS
handshakes. Those now have a thread of their own: see [scale.md](../measurements/scale.md#a-new-leader).

## What the tests found

Each rule has a scenario in `src/cluster/takeover/tests/rules_test.cc` that fails without it. The first one for
"unseal before answering" passed without its rule: the gap between reading a seal and replacing it
was too short for a cut. It now loses etcd in that gap.

Two seeds of the random test failed through a fault of the test. A node that was paused while
stopping was resumed after the last restart, finished stopping, and stayed down. The test now resumes
nodes before it waits.
