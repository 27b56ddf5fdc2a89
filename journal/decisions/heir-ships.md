# An heir ships what the standby lacks

## The problem

A [handover](handover.md) waited until the standby had committed the seal, for two reasons. The standby was the memory of who owns a shard, which [the vote](votes.md) now is.
And an heir had no list of what changed before the seal. So mail stayed down through an outage, a backlog, or while any host was left behind.
Also, a shard went alone once the standby lacked 64 journals of it, and then there was no seal to hand over.

## Compare, or keep a list?

`experiments/heir-compares/catch_up.py`, once each, on a busy machine. One volume of 256 GiB on XFS, with every page of checksums in use. The nodes' caches were dropped, but the
devices' own files were not. A round trip of 35 ms. An owner without its list of changes stood for the heir.

| After 150,000 scattered pages | Compares, s | Until the image is current, s |
|---|---|---|
| By the trees | 10.0 | 19.4 |
| By a list | 0 | 10.6 |

A comparison takes 512 pages of checksums a round trip, and scattered writes touch one each. By proportion, it passes 30 s at 450,000 pages, on these fast disks.
A mean host has about that many queued at the end of the Monday burst, and a busy one several times as many. A run of that size was given up for lack of disk.
A comparison is also no progress to the standby's leader, which leaves the shard behind after 5 s. So the local copy keeps a list.

| Where | Why, or why not |
|---|---|
| A `backlog::Chain` at the local copy | It survives a restart. But each checkpoint of every local copy would wait for its log. |
| The heir ships from the fenced tails | They do not reach back in a long outage, and only the old owner can vouch for their records. |
| **`RecentChanges`, which standby copies keep for their partners** | Chosen. It is only in memory, and the heir turns it into a chain whose base lies before the seal. From then on nothing differs from an owner that restarted: resuming, salvage and rejoin all use that list. |

It costs up to 34 MiB for each local copy, in an outage. A copy that restarts in the outage has no list, and its heir compares.

## Tails

They rest on the local copy only while they cannot reach the standby. Always resting on it would be simpler, and spare the mirrors' disks. But a host that is
stopped, or lost together with its local copy, would then stall the whole image.

## Traps

- **A comparison that finds nothing.** The owner's feed then sent no batch with `round`, so the list would have gone on across the gap. A change that was undone in that gap may still be at the standby.
- **One set for all old batches.** `RecentChanges` dropped it only as a whole. Twenty minutes into a backlog of five, an heir would have sent four times too much.
- **Terms that change with no pause in shipping.** A trail that began at the local copy could then begin just where the standby stood, with the old terms.
- **An heir took every position before its seal for its own,** so it could not tell that the standby had another history there. It now [knows its owner's runs](../bugs/holes-beside-the-vote.md). An owner that serves unconfirmed keeps the old condition.

## The price

No cut from before the handover can complete, since the heir has only the sum of those changes. So the whole image stands until every shard has shipped up to the heir's first cut.
A stand-in's tail has always cost the same.
