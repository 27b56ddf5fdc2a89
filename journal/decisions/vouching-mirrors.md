# Should a silent host's mirrors vouch for its cuts?

## The problem

While a host is silent, no cut is whole until its shard is sealed and stood in for. The aim was a lag of 0.5 s at most, and of 2 s if that host leads the site.

The lag's peak at the standby, in ms. `experiments/lag/silent.py`: 6 + 3 nodes on four cores of a busy machine, tmpfs, 3,000 writes/s, pauses of 4 s, images checked. Commit 3833b579.

| Silent | With local copies, as `init` sets up | Without |
|---|---|---|
| A host | 1,353 | 3,292 |
| The leader, twice | 1,532; 2,011 | 3,390; 3,296 |

A shard with a local copy is [sealed after 1 s](silence.md). Any other is given 3 s, so that an everyday stall costs no takeover.

## The idea

Each mirror notes when it acknowledged each run, and places cuts as a host does. The higher position counts. A read of the key after the cut's moment shows that the host had not gone alone.
That speaks only of the past, so it seemed to need no fence.

## Why it was not built

This is by reasoning. No program modelled it.

The cut itself is right. A write that was answered before the moment had reached some mirror, and all that a mirror had by then was submitted before it.
But the cut is of no use until the tails are *shipped*, and they may hold records that the host's disk never got:

1. The host sends a run to one mirror, and loses power before its own sync.
2. That run is shipped and committed, under a key that still says `MIRRORED`.
3. The host returns. That mirror is slow, so after 1 s the host goes on without it, which [that state allows](../../docs/formats/mirror.md) since nothing can have been shipped for it.
4. It writes other records at those positions. The standby now holds writes that the source never had.

To ship only what the host had called durable leaves answered writes out. So the key must change before anything is shipped, and the host must heed that change.
That is a takeover, which takes 40 ms. All that vouching could spare is the host's unsealing as it wakes.

So the lag under a silent host is set by how soon one is willing to seal. Sealing after 0.3 s would meet the aim, and would seal some host of a crowded site every few seconds. That was not tried.
