# Leaving a standby copy that has gone silent

## The problem

One silent standby machine raised the lag to 3.8 s: 3 s until its channels closed, and 0.5 s in which the other copy waited for it.

## Options

| Option | Verdict |
|---|---|
| A shorter silence limit | Not built. It would close every channel in each hiccup of the link, and a new one may send a backlog again. |
| Change copies as soon as a receipt is late | Not built. A lost packet stalls a stream for as long, and in a surge all shards would begin new connections at the worst moment. |
| Keep a spare channel to the other copy | Not built. It saves 70 ms, and doubles the connections across the link. |
| The leading copy sends its partner a pulse | Not built. An older partner would hang up on it, and idle shards would pay for it. |
| **Ask the other copy, which calls its partner from inside the site** | Chosen. Two witnesses must agree, and nothing is sent while receipts come. The channel that asked takes the stream, which saves two round trips. |

The question uses two fields that a hello already had. An older copy never answers yes.

A standby's leader is given 0.6 s of silence, where it had 2 s. A new one there only reads the record and takes reports. A source's leader keeps its 2 s, since its successor begins a new term of cuts.

## Figures

The lag's peak in ms, as the source reports it. 6 + 3 nodes on three cores of a busy machine, tmpfs, 3,000 writes/s, 35 ms. The machine was paused for 4 s, and the image was checked.

| Silent | Peak |
|---|---|
| A node | 422, 445 |
| The site's leader | 969 |
| etcd's leader | 1,283 |
| Both leaders | 1,069 |

The last three rows are single runs. On a machine with six times as much work as cores, a node cost 0.6 to 1.0 s, and once the whole pause. That run was not traced;
a copy that calls itself sick neither takes the stream nor goes on alone.

One trace, from the last commit: the question left at about 130 ms, and its answer came at 330. Shipping began at 370, and the next commit was reported at 430.
The copies whose *partner* was silent went on alone at 400, by the relay's own patience. So a quicker question would gain little.

## What went wrong

- While every standby disk stalled, the source asked although all copies ran. A receipt waits until its batch is in the journal, and a batch can wait for a read.
  A copy whose batches wait now answers each cut with an empty receipt.
  The source stops sending after a second without a true receipt, and then asked again. So a copy owes nothing for a batch that had reached it when it last spoke.
- The first runs gave 650 ms. That build kept to [the horizon](horizon.md) on every link, which probably slowed the catching up.

## What is left

A shard that ships a backlog, or by a detour, still waits 3 s. So does one whose own path to the copy fails. A copy that is killed costs 0.8 s, as its partner waits for a restart.
