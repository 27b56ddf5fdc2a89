# The lease: an old owner answers nothing

## The problem

Fencing a shard's tails stops its writes, since each needs a neighbour's answer. Reads need none. That was harmless while nobody else
could write to the shard. With a handover, an owner that is frozen or cut off would go on showing data that the new owner has replaced.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Ask a mirror after each read arrives | A round trip for every read, on the serving thread and on a neighbour's | Not built. It alone is safe against frozen clocks, but a cached read would take several times as long, and a host's reads would stall with its neighbours. |
| A lease in etcd | Reads stop whenever etcd does | Not built: a site without etcd must serve. |
| Renew by every ack | The send time of each run in flight | Not built. An idle shard needs pings anyway, and they suffice. |
| Renew by the pings that each link already sends once a second | No new message, and one reading of the clock for each read, flush or batch of writes: 120 ns, timed in a loop by itself | Chosen |

## The rule

A pong shows that the tail was not fenced when its ping *left*, and grants 3 s from then. A takeover fences every tail that the key names,
so one grant is enough. Like a write, an answer needs one for every value that the key may have. The leader waits 4 s after a takeover's seal.

- 3 s is a ping interval and an everyday stall. After a longer stall the link pings at its next tick.
- The clock is `boot()`, since `steady()` stops in a suspend.
- A seal that the owner makes fences nothing. So it has no lease from before it sends that swap, and the leader need not wait.
- A shard that is alone, or has no local copy, is never handed over behind its back, and needs no lease.
- Answers to writes and flushes wait too. They would be true, but "nothing" is easier to state and to check.
- A request without a lease waits, and fails only once the shard knows that it has moved. `tidemark map` probes with a flush five times
  a second, so it now keeps only one open.

Since then, [every mirrored shard has a lease](../bugs/replaced-host-answers.md), and [each read asks a mirror](../bugs/frozen-owner-answers-stale-reads.md).
A shard that is alone waits for [receipts](receipts.md).

## What was left

A hypervisor can stop a machine together with all its clocks, which then wakes with what was left of its lease. A closed link grants
nothing, so the first packet from a neighbour or from etcd ends that. Only a machine that also wakes cut off reads old data, for up to 3 s.
It has then seen nothing that tells it from a machine that was not frozen, so only a round trip for each read would do.
Its clients can store nothing that they derive from it: its own writes are fenced, and the database's other volumes [are renamed](move.md).
If etcd has gone back as well, see [the handover](handover.md#an-etcd-that-goes-back).

`testing/simulator/tests/lease_test.cc` has the cases. The rule is `answer-under-a-lease`.
