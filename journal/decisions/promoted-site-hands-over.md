# A promoted site hands shards over

## The problem

Until the other site had rejoined, a lost host's mail stayed down until a full `restore`, and `move` refused. That can last weeks.
[The vote](votes.md) had already made a handover independent of the standby. Three ties were left:

- The owner wrote a bar into its key, and did not claim the shard as it started.
- A move in the record was taken as news that the rejoin had ended. So the first handover would have stopped every commit among [the second copies](second-copies-after-promotion.md).
- A second copy applies only commits, and keeps an image. An heir applies all that it has, and an old owner has no image at all.

## Options

Judged by reading. Only the last of each table was built.

| Who feeds the second copy | Why, or why not |
|---|---|
| The local feed, from the promotion on, with the outbox always aimed at the other site | One path less. But the site would run for weeks as in an outage, saving old content for cycles that nobody will take. A second copy that was away would always be compared. |
| **The sender until the other site calls, as before** | A stand-in then has one shipper for both roles. Only the owner's forecast needed a second path. |

| What the two copies have meanwhile | Why, or why not |
|---|---|
| Wait until the seal is committed among the second copies | The heir's volumes would be a cut. But those commits stop while any unmirrored host is down. |
| No image, like a local copy | An heir that is handed back would offer cuts that its volumes have passed. And if the heir's disk is lost, `restore` would pass over the old owner's, and take the deposed site's image. |
| **An image that is no cut** | Both store what they have, as a deposed site does for its rejoin. A comparison is staged beside it, and a restore can take it. It matches no other shard's, so a database that spans hosts is withheld. |

The record needs no new field. A node that hears of a move before it hears of the rejoin's end only feeds its copy with cuts for a moment longer.

## What else was in the way

- **The other site may never hear of the heir.** The call that finds the rejoin has no layout, so the door took it for a stand-in's. With every shard moved, nobody would have noticed the rejoin.
- **Cuts that have stopped filled every second copy.** Each kept the last 8 uncommitted cuts for ever, so it could stage nothing after them. It then took no tail, and could not inherit. The floor now passes them.
- **A restored owner in a site of two waited for the third voter.** It had won a claim, but before it had any key, so etcd could not vouch for it. A system test found that, and 700 seeds had not: the simulated operator confirms.
  A promoted shard now writes its key at once, and notes that as a claim.
- **The link's cap held the second copies back,** though they use no link. It now begins when the other site calls. A `limit` still applies.
- **Only the owner lists the volumes that a rejoin may carry back.** An heir takes those that the promotion withheld. Where that would be wrong, the owner bars the handover until they are attached.

## Measured

Four hosts, 600 writes a second, volumes of 32 MiB in memory, on four cores of a busy machine, once each. The longest time for which the load had no answer:

| The host | Killed | Frozen |
|---|---|---|
| A follower | 5.5 s | 5.4 s |
| The leader | 5.5 s | 5.8 s |

The checker found every answered write at the promoted site, and at the other after a rejoin and a switchover.

## Prices

- An heir has no list of what changed since the promotion. Its rejoin compares the checksum trees, and what that sets aside includes places which only the promoted site wrote. `salvage` before the rejoin is exact as ever.
- An owner claims its shard at each start, also before the rejoin. After a break of etcd, with both other voters away, it needs `confirm --trust-etcd`.
- In a site of two, the third voter is at the other site. A lost host's shards wait for `confirm`.
