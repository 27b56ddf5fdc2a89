# The promise check of 0.3.0, 10 January 2027

**No run lost an answered write, gave a wrong read, had two owners or showed an image that was no prefix.** But this check is thin, and
only [a few runs](#the-last-build) had the last product code. The simulator did find [a wrong image](../bugs/old-owner-ships-past-its-seal.md). [The list of promises](promises.md) says how often each was checked.

**Method.** As in [the earlier checks](promise-checks.md), by somebody who wrote none of the product. The rig found its 16 planted faults.
62 runs recorded 1.07 million writes, 400,000 reads, 398 images, 221 power cuts and 850 changes of a volume's host. 40 raised no alarm.
The machine was shared, at a load of 100 to 430, and for a time it lost half of its cycles to its host. So **these runs say little about time.**

| Build | Runs | With no alarm | What ran |
|---|---|---|---|
| 3833b579 | 20 | 17 | 8 of the older scenarios, and the first five rows below |
| 6363fb24 | 16 | 16 | Older ones: moves, races, restores, old disks and an empty etcd |
| The authors' own, before or as they landed | 16 | 1 | Keys, the promoted site, rosters and buffers. Nearly all starved. |
| f5ce3061 | 1 | 1 | Revoked nodes |
| **66078315, the last** | 9 | 5 | Handovers, the promoted site, rosters, chains and guards |

## What is new in the rig

| Two features that meet | How |
|---|---|
| A handover and an outage | With the link down or thin, a shard's owner, its copy or the standby first restarts, goes back, or takes a flood or a reload. The shard then changes hands up to three times. Drills are read all through the catching up, or the site is lost in it. |
| The vote and etcd | etcd is put back to before or amid a handover, mostly with the link down, and a second voter is away. |
| The cut and a sick host | One chain of dependent writes goes from host to host with no pause, so every cut falls within it. Hosts stutter, and drills follow each other. |
| The lane and a lost host | The owner dies while one or two other hosts hang, starve, lose packets or are full. |
| The log of checksums, power cuts and comparisons | Each 4 KiB of the load lies 256 KiB from the next, and the journal is so small that the log fills. With buffers, the volumes also grew. |
| A promoted site and handovers | Before and amid the rejoin, with snapshots, and then a second disaster |
| Rosters and faults | `move --to` and `drain` in both sites, killed, cancelled and struck |
| Keys and faults | Every command has a named key, and so reaches etcd through a node. Keys of people and of nodes are revoked. |

## Found

| | How it showed | Now |
|---|---|---|
| [N200](../bugs/half-a-rollback-passes-for-an-old-disk.md) | After half a rollback, `rejoin` called a sound disk old. | Its case is right on f5ce3061. |
| [N198](../bugs/holes-beside-the-vote.md) | `can_hand_over` was true while the third voter was away. | The same |
| N199 | A third voter with a full disk barred a handover. | The same |
| A revoked node, in a draft | It still reached etcd, went alone, and answered writes that no other machine had. The whole image stalled. | It ends instead. Two were revoked under load on f5ce3061. |
| An heir's partners | At a promoted site, split databases stayed down for 20 s after a handover, until the run gave up. Each commit made the heir dial its partners anew. | That is mended, but **it may not be the cause:** the hosts were starved, and a try with a slow network did not show it. |
| The log of orders | One order was listed once for each address that it came from. | Mended; not tried again |
| `limit DATABASE` | A new connection is free for up to a second: 1.9 MB/s went through a limit of 0.5. | The runbook says so. |

## The other alarms

| Runs | Alarm | Why |
|---|---|---|
| 1 | The promoted site waits for `confirm` | K37: all its nodes had restarted with the link down. |
| 1 | Nothing can be handed over | The manual's rest of 10 minutes, after a handover and back |
| 1 | A snapshot cannot be read | The rig lacked its folder of certificates. |
| 3 | A host that could be handed over "was not mirrored" | Its neighbours were starved. In the one that was traced, the rig had acted on a status that was 6 s old. With that mended, the same seed starved once and passed once. |
| 1 | A move waited over 70 s for points | Starved nodes regained under one point a second, and the history had one for each second. |
| 1 | `verify` took over 90 s | It was reading, and had 5 minutes to go. The power cuts, the comparison and the moves before it had passed. |
| 12 | Writes that waited over 5 s, reads that timed out, a host that was left behind, or no return to health in 60 s | `status` named starved hosts in all that were looked at. Only three were traced through the logs. |

## The cases

182 of the 234 ran, most on 3833b579 and 6363fb24, without their controls. 170 were right, two of them only after N199 and N200 were mended.

| Cases | Verdict | Why |
|---|---|---|
| `added-host-leaves-one-copy`, `added-host-ends-a-current-local-copy`, `moved-copy-keeps-its-disk`, `reload-advises-a-useless-switchover` | Wrong | N161 to N163, which were open then. Not run since rosters. |
| `older-image-is-refused`, `given-up-disk-is-served`, `no-alert-when-no-shard-serves` | Wrong or untold | Known to be out of date |
| `flood-takes-a-quiet-databases-points` | Untold | A named snapshot no longer gives way. With `--expendable` it is right. |
| `overruling-promotion-keeps-export-names` | Untold | The last node now needs `trust-this-folder`. With that it is right. |
| `old-disk-passes-after-an-etcd-outage` | Untold | A host that reaches no other machine now answers no write, so none can be lost. A copy accepts that. |
| `growth-hangs-the-mapper` | Wrong, once | **Not traced.** The mapper did not hang, and `unmap` worked, but one read of the other device never succeeded. K44 would explain it. |
| `cut-off-standby-node-costs-a-full-compare` | Untold | Out of time, and not run again |

Nobody else has read those three copies.

## Tests that changed

A second reader went through the existing tests that changed from 3833b579 to 48fbc920. These are looser. The rest are as strict, or follow a changed promise.

| Test | What it no longer checks |
|---|---|
| `Voters.DisksFromBeforeThereWereVotesCountAtOnce` | That an upgraded *third* voter counts. It now uses the owner and its copy. |
| `Moving.NoCopyLacksAWrite` | Both copies of a shard that move at once, which no command does any more |
| `OnlyCopy.MovesOnlyWhileItsOwnerServes` | With an added node it expects no refusal, and does not look whether the copy stayed. |
| `test_a_store_that_its_superblock_stopped_opens_whole` | That the old release had a first image |
| `ComingAndGoing.StandbyDisksThatStallOften…` | Spells of work of 2 ms. [They were the test's fault](../bugs/s01-uneven-standby-syncs.md), and its limit is now half. |

## Not checked

- **What landed after 66078315:** the write path's hedging and frames, the far host of two, and later mends. Rounds need 16 nodes on this machine, and no lab had more than 9.
- 61 of the 87 older scenarios, among them all with faults that last, and the walk through random commands.
- A drain of a dead host that ran to its end, and moves beside a switchover, a reload or a rollback.
- Real engines, kernel devices but for the cases, clocks, large volumes of data, and the 1 and 2 ms.

## The last build

A second checker had four minutes on the programs of cfa9821b, at a load of 110. Its 14 runs had 283,000 writes, and no loss, wrong read, second owner or broken prefix.
Hedging, frames, hung mirrors, far hosts, power cuts and handovers ran to their end. Moves, races, rosters and the promoted site were cut short. One run waited for `confirm` (K37). A follower of two at 600 ms lagged 29.4 s, of the 30 allowed.
Three of the four cases of placement are right. `moved-copy-keeps-its-disk` expects a reload to move a copy, and passes with `move --to` instead.

It also found the simulator looser in these places:

- `check_set_aside` believes a departed copy's message, and does not look whether its volumes keep the writes (N207).
- `survive_a_lost_host` now runs before any copy moves, since four seeds failed (N205). It skips many runs that begin with a failover.
- `carry_out` excuses one more refusal, and the seed that showed the need was not replayed.
