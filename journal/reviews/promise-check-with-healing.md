# The second promise check of 0.3.0, with healing, 10 January 2027

**No run lost an answered write, gave a wrong read, had two owners or showed an image that was no prefix.** It found one bug:
[`promote` waited for a vote of the dead site](../bugs/promotion-awaited-a-dead-voter.md) (N265). **No run had the last product code,** and half of the cases did not run.
[The list of promises](promises.md) says how often each was checked.

**Method.** As in [the first check](promise-check-of-0.3.0.md), by somebody who wrote none of the product. Two or three labs shared four cores, beside a load of 200 to 370, so these runs say little about time.
37 runs recorded 481,000 writes, 236,000 reads, 149 images, 86 power cuts and 268 changes of a volume's host. 28 raised no alarm.
The rig's planted faults were not run again. It did find N212's barred handover on the build that has it.

| Build | Runs | With no alarm | What ran |
|---|---|---|---|
| 36e4150e | 16 | 13 | Outages, the lane, chains of writes, promoted sites, rosters, drains, cold volumes, cut-off owners |
| The fix of N212, before it landed | 2 | 1 | Cut-off owners |
| Healing, before it landed | 10 | 8 | Rebuilds, and one older scenario of restores at a promoted site |
| The fixes of N177, N153 and N202, before they landed | 4 | 3 | Each of the three |
| b594f9e3 | 2 | 1 | Paced fillings |
| The fix of N265, without those three | 3 | 2 | Promotions without a shard, and a paced filling |

## What was tried

Each began with reading the code for two features that meet.

| Two features | How | Outcome |
|---|---|---|
| A seal and the link (N212) | An owner loses its site, and is sent more than a journal. It, its site and the standby's copies each reach only some of the others. | Before the fix, the handover was barred. The wrong image did not show. After it, both copies were right. |
| Healing and the vote | Two owners of a shard are lost in turn. Both return together, cut off from the rest, to an emptied etcd. | Right, in the one run that came so far |
| Healing and a promotion | Both standby copies are replaced in turn, and return after the disaster. A standby heals with no source, and is promoted in mid-rebuild. | Right |
| Healing before a rejoin | The heir is lost after the rebuild. Or the owner loses its disk during it, and the old copy returns. | Right. The second needed no restore. |
| Healing and other faults | A second fault as the rebuild begins; a switchover with the dead still away; faults and moves with `rebuild_after` at 1 s | Right |
| A move and an old folder | A dead host is drained, returns, and gets its copies back: two epochs later, after a failover, or with snapshots that were deleted meanwhile. | Right. No deleted snapshot came back. |
| The pace of a filling and faults | Joiner and feeder are struck, in 150 MB under load. At the source both strikes were seen to fall within it. | It ended with equal copies, in both sites. |
| A new volume and a host that missed it (N177) | That host is paused, the other loses the link, and the source dies. | The volume was refused meanwhile, and its database withheld. **The promotion then failed: N265.** |
| A deposed source and a standby that forgot (N153) | Both etcds, every promoted disk and one old disk are emptied. | It waited for `confirm`. |
| A revocation and a partition (N202) | The node reaches only etcd. | It ended, and its heir had every write. |

Locks, the log of checksums, its buffers and the pipeline were read, with no finding. One run spread its pages over volumes of 4 GiB, with a journal of 1 MiB and power cuts.

**N265 is a regression that an older case shows at once.** After the fix, `promote` and `attach` worked with two standby nodes, with one of three dead, and for a detached shard.

## Each alarm

| Runs | Alarm | Whose | Why |
|---|---|---|---|
| 1 | `promote` keeps failing | Product | N265 |
| 1 | A cut-off owner's shards stay down | Product | N212, on the build from before its fix |
| 1 | A lost host's shards stay down | Product, as the manual says | All of etcd had restarted 2 s before. The leader noted that as the host died, so `can_hand_over` had still been true. |
| 2 | Writes fail with `EINVAL` | Rig | They were larger than three quarters of its journal of 1 MiB. |
| 1 | The site does not heal | Rig | It had healed. The rig waited for an exposure to go, which named a replaced node that could not reach etcd. That node held nothing, so the report errs on the safe side. |
| 2 | A drain or a move takes over 90 s | Machine | The copying went on throughout, and the logs name starved processors. Both scenarios then passed, one without a history and one on disks in memory. |
| 1 | No lag under 1 s after a rejoin | Machine | Four of five nodes called themselves starved, and cuts went on. The host was taking a third of all cycles. It was not run again. |

## The three alarms of N211

| Alarm | Now |
|---|---|
| A mapped device's read never succeeded | One more run passed. By reading, a crash within the growth (K44) makes the mapper replace *all* of that database's devices, and the case reads the other one only once. |
| Split databases stayed down at a promoted site | Not seen again, in two runs of handovers there, one of them known to be split. |
| An export was refused after kills and moves | Nothing more was recorded of it. Three runs of that kind did not show it. |

None of the three is traced to its cause.

## The cases

111 of the 218 that guard earlier fixes ran, without their controls, on 36e4150e and three later builds. None was wrong. Those on restores, rejoins, handovers and old disks went first.
Of those with a kernel's devices only one ran.

| Cases | Verdict | Why |
|---|---|---|
| 103 | Right | |
| `move-changes-a-volume-that-parted` | Untold, and then right | N265 |
| `overruling-promotion-keeps-export-names`, `flood-takes-a-quiet-databases-points` | Right, as carried over | One line each: `trust-this-folder`, and `--expendable`. The verdicts are unchanged. Nobody else has read the copies. |
| `growth-hangs-the-mapper` | Right | In a copy that also prints the mapper's log |
| `refused-rollback-kills-the-volume` | Untold twice, and then right | Its first 200 MB did not cross in 30 s while the cores were crowded. It passed beside fewer labs. |
| `cut-off-standby-node-costs-a-full-compare`, `reading-a-snapshot-stops-writes` | Untold | The first ran out of time again. The second was ended after five minutes. |
| `rollback-takes-the-other-sites-cut` | Untold | It needs a point of each site to have the same number, and none had. It was not carried over. |

## Tests that changed

The existing tests that changed from 36e4150e to 403a0a95 were read. These accept more than before. The rest are as strict.

| Where | What it now accepts |
|---|---|
| The simulator's check of refusals | A refusal for a database that a volume ties to the moved shard on a node, though the file no longer does. Also one more for each order that `move` repeats. |
| The lab of 16 hosts that heals | It is as strict, but CI no longer runs it. |
| `wait_until` | A missing key or file, as "not yet". The condition and its limit are the same. |

## Not checked

- The last product code, and the takeover leader that outlives reloads (N205), which was only read.
- 86 of the 87 older scenarios, among them all with faults that last, and the walk through random commands.
- K16, the conditions that hold a rebuild back, `drain --undo`, real engines, clocks, and the 1 and 2 ms.

## After the last change

Someone else who wrote none of the code ran 17 scenarios on the released programs, with 215,041 writes, 85,532 reads and 83 images. No write was lost, and no answer was wrong. The checker found its 7 planted faults.
Five of the scenarios of healing did not run, and of the older ones only the power cuts did. Three runs raised an alarm.

| Alarm | Cause |
|---|---|
| A promoted site took no writes, in two runs | All its nodes had restarted while the old source was out of reach, so it waited for `confirm`. That is K37. |
| A shard stayed down after its owner was cut off | The heir served its data volume within about 5 s. The clients of its log volume hung on the old owner, probably since the check gave them no way to find the heir. That was read from the check's code, and not run again. |
