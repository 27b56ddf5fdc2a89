# One rule for giving up a copy's past

## The problem

Moves, rebuilds and promotions each decided for themselves what could go, by comparing the ids of snapshots and the date of the oldest point.
Testers lost [a block](../bugs/move-deletes-the-only-good-block.md), [points](../bugs/old-copy-has-the-only-past.md) and [a locked snapshot](../bugs/promote-at-ends-a-lock.md) that way,
and [what was deleted came back](../bugs/what-has-ended-returns-with-a-copy.md).

## The rule

A copy is deleted, or a snapshot or point ends, only if another copy is shown to hold every block of it, or if it was due or ordered to end and no lock covers it.
One copy's refusal is final. A silent copy bars a deletion, but never a promotion of the newest image or the building of a new copy. It is in `history/endings.h` and `history/offers.h`.

## Options

Only the last of each group was built.

| Who decides | Outcome |
|---|---|
| The leader or the old copy, from longer lists in the status | It must guess what the taker counts as due. That guess is what [stalled three seeds](../bugs/move-awaits-points-that-are-due.md). |
| Compare each snapshot and point between the copies | 288 points would each read all that has changed since. |
| **The taker, by the tests with which it regains** | It reads each of its files once, and tries each hold only where something failed. |

| A past that only an old copy has | Outcome |
|---|---|
| `status` names a `move` back | The snapshot stays out of reach until someone reads that. |
| The leader orders that move | A whole copy for one snapshot, and a new kind of signed order. |
| **The old copy is opened with no role, and the members regain from it** | No new way to copy. |

| What has ended | Outcome |
|---|---|
| Give a joiner the last 100 ended entries | Hourly backups push a deletion out in four days. |
| Carry discarded ranges in each later epoch | It reaches a copy whose partner is lost too. But it changes what a warrant signs, and says nothing of deletions. |
| **A record that copies merge** | About 25 bytes a snapshot. It is sent only when two hashes differ. |

Any node of the site could claim to be an old copy, and its key must not reach other shards. So the record also names the nodes that took part in a move, and nothing is taken from others.

## What it costs

- A move reads the joiner's history once, and the deletion of the old copy reads the stayer's. Each copy also reads its history at 8 MB/s, 30 s after a start and daily.
- A copy with any record asks the other every 2 s, as one with a snapshot always has.
- A shard with a past cannot move to a node of an earlier release.

## What remains

- A copy remembers 8,000 ended snapshots. One that is away for more can bring an older one back.
- If every copy that knows of an ending is lost or silent, one that returns shows what had ended.
- A rebuild waits for a snapshot that the stayer lists and cannot read, until the leaver returns or the snapshot is deleted. `status` names it.
- Once a copy has given a point up for one database, it regains no older point for the others.
