# Asking the second mirror, and going alone

## The problem

The second neighbour was asked after four usual exchanges. On a jittery network that is most of a write's p99. When both hung, the shard went alone only at a
tick after 250 ms, and its slowest write took 334 ms.

## What was built

| Rule | Why |
|---|---|
| The second is asked after one usual exchange, and 0.5 ms at least. | The floor keeps a quick network from ever doing so. |
| A timer is set only once a request waits for a mirror alone. | Until then the end of the disk's write is an event to come. |
| A busy shard's timer runs for 2 ms, and is never cleared. | Its events look at the clock. A hung neighbour must cost a write under 3 ms. |
| It goes alone after 20 ms of silence, ten usual exchanges, and three times the slowest exchange of late. | A crowded machine raises its own limit. |
| A gap of over 12 ms between two looks begins the count anew. | The neighbours may have stalled with this process. |
| It then asks etcd for receipts at once. | Its peers are most likely the same two nodes, and would cost 100 ms more. |
| It does not propose the same neighbours until one answers. | They count as sound for 0.6 s, and each proposal holds writes again. |

## What failed

Going alone early whatever the backlog failed `Trails.SoCanOneWhoseDiskWasAheadOfItsNeighbours`. A host was cut off for 50 ms in an outage of the link, and killed.
Its key named no tails by then, so the backlog had no mirrors until the link came back. A shard whose tails could not be made again from memory keeps the 250 ms.

## Figures

In the simulator, no write of three seeds took 50 ms when both neighbours hung. On real processes and a crowded machine, where the slowest write took about 40 ms with no fault, it took 110 and 148.
That fits three times the slowest of late. In those 16 s with no fault no shard went alone.

What early hedging costs at the peak was not measured. `experiments/record-layer/switches.patch` has switches for that, and for the timer and the thread alone.

## A limit that follows the spread

It cost much. [At the peak on one machine](crowd.md), asking after eight usual exchanges in place of one raised the rate from 79,000 to 118,000 writes a second, in single runs.
A fixed factor would give up the gain on a jittery network. So the limit now follows the time that one exchange in ten exceeds, between 0.5 and 8 ms. That bounds the added exchanges at about a tenth.

## Frames during a slow exchange

With one exchange at a time, a write waited for the rest of the last one and then for its own. [On sixty machines](../measurements/where-the-time-goes.md) that held the busiest volume, with 64 in flight, under its rate.
A shard now sends what it has every quarter of a usual exchange, and 0.4 ms apart at least. A quick network sees no change. A read also no longer sends a frame ahead of the writes that came with it.

In the simulator, with a round trip of 3 ms and 4,000 writes in 0.4 s (`Messages.OnASlowNetwork…`, one seed):

| | p50; p99, ms | Frames |
|---|---|---|
| Before | 3.8; 5.9 | 410 |
| The new limit alone | 3.9; 6.1 | 365 |
| Frames during an exchange alone | 3.3; 4.0 | 891 |
| Both | 3.3; 4.1 | 843 |
