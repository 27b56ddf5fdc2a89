# 8,400 seeds from 95000001

They ran on 94721f9b, in an optimised build, for 3.6 hours of processor time. The plan was 20,000, and the machine's time ran out. The fixes after that commit have had only CI's seeds.

| Seeds | `--with` | Ran | Failed |
|---|---|---|---|
| The first 300 of each 400, in 95000001 to 95002000 and 95010001 to 95015600 | | 5,700 | 15 |
| The last 100 of each | `moves` | 1,900 | 10 |
| 96000001 to 96000400 | `rollback` | 400 | 5 |
| 96001001 to 96001400 | `rollback remove-host add-host` | 400 | 2 |

They checked 1,832,836 cuts, 13,248 promotions, 10,846 changes of owner and 1,589 rollbacks of a part. None aborted, ran out of time, or had two owners answer.
All 32 failures were run again on that commit with the mends below and the fix of N143. Five still fail: those of K20, K45 and N142.

## The product's faults: 9 seeds

| Seeds | Row | Cause | State |
|---|---|---|---|
| 95001623 | N143 | A restore [took a copy's first image for none](first-image-taken-for-none.md). | Fixed |
| 95001293 | K20 | The leader, which was the only mirror, hung. A shard went alone and answered a write, and its host was lost 0.8 s later with nothing shipped. etcd was put back, and the leader woke and stood in. A cut passed the write, and status gave a lag of 0.1 s. So [K20](forgotten-going-alone.md) needs no failed link. | `NoCutPassesAShardThatWentAloneBesideAHungLeader` |
| 95010310, 95014772 | N140 | A reload to one source copy met a handover. The standby takes an heir after that only if this run of it has seen two copies, and it had restarted. | `AHandoverOutlastsTheEndOfLocalCopiesAndARestartOfTheStandby`. Both seeds pass once the operator sets two copies again, as status says. |
| 95013555 | N142 | Such a reload had reached the standby and the local copy, but not the owner, whose lease had run out. A node vouches for an owner only while its own config has two copies (`Node::testify`), so the writes waited. | `AShardGoesAloneWhileOnlyTheStandbyHasEndedLocalCopies` |
| 95010316 | N141 | A parted database gained a volume on a shard that was left behind before the parting. The parting lists it, no copy of that shard has the cut, and so `choose_partings` drops the whole database. | [Fixed later](parted-database-gains-a-volume.md) |
| 95000920, 95011697, 95012224 | K45 | `restore` waits 30 s for the cut that holds a seal, and each new low of the other shards' backlog renews that. A run waited 33 to 75 s, and the operator needs two. In the first two seeds the stand-in needed `confirm`. The third was in a rejoin, and why no cut came there is not established. | `ARestoreAwaitsNoCutWhileTheStandInNeedsAWord`. The first seed ends well if it is given more time. |

The scenarios of K20 and of N140 to N142 pass with their triggers left out.

| Not fixed by | Because |
|---|---|
| K20: asking the standby's notes too | A stand-in would wait for the link before each cut. Not tried. |
| N140: taking any local copy for an heir | A second copy's key could then take the shard in a group that never had handovers. |
| N142: vouching whatever the config says | Nobody has shown that a node with one copy in its config hears of every heir. |
| N141: listing no new volume in a parting | A restore reads that list too, and would take the volume from another cut. |
| K45: not waiting while a stand-in needs `confirm` | That can pass by itself, and with `--yes` the restore would then drop writes that it could have kept. |

## The simulator's faults: 23 seeds

Where a row has several seeds, the first was traced. The others have its message, and pass with the mends.

| Seeds | Cause | Mend |
|---|---|---|
| 95000049, 95001838, 95011456, 95012774 | A rollback was interrupted after its last step. The operator ran it again until the faults had healed, in a phase that has none. | It believes the status there. |
| 96000078, 95012708, 95015122, 95015531 | etcd forgot a handover half way. It was undone, which renames the databases a second time, and only one refusal was expected. | A second is, if etcd goes back in that state. |
| 95011117, 95011061, 96000282 | Two cuts were torn by one rollback. The first was judged before its end, and so seemed the later. | Both get the same end. |
| 96001271 | An interrupted rollback was being undone. Its mix then passed for whole, and for older than the same mix in the cut before. | It stays torn. |
| 96000306 | One copy was torn by a rollback. The other's bad blocks hid that, and it was read first. | The sounder is read first. The two are now compared, and were equal. |
| 95012009 | A commit passed over a withheld volume. After a rollback and `attach`, a status had that cut judged by a history that begins later. | Not if that status calls the volume unprotected, as it did. |
| 96000378 | Bad blocks kept every client from a promoted volume until a rollback, so the oracle lacked its first content. | That must be a content of the epoch before. |
| 95014285 | A drill had both shards, but was described by a point that only one's history lists. | What the drill has is read. |
| 95014749, 95013391 | A promotion gave a shard that its cut lacks to a node with no image of it: a detached one, and one that a reload was adding. Status names `restore`. | The operator runs it. The second seed has lost its source by then, so a scenario was run once, and the shard came back withheld. |
| 95015035 | A power cut took writes that a stand-in had shipped, their mirror started on an empty disk, and etcd went back. The shard rightly stopped. | The operator restores it. |
| 96001292 | A strike lost a volume's file while a new source node had yet to start. The node names the way out. | The operator makes an empty file. |
| 96000322 | At a disaster, the standby's etcd had gone back and a new node had never run. | The operator adds `--without-node`, as `promote` says. |
| 95015030 | At a disaster, `promote` was given a file that awaited its reload. The program goes by the nodes' config. | It is run again with that. |
| 95001855 | A flipped bit showed only after the sites were equal. The operator replaced that shard's only standby disk, and the run promoted at once. | It first catches up again. |

## The seeds that had moved

None was replayed on its own commit. This is what recurred.

| Row | Symptom | In this sweep |
|---|---|---|
| N68 | A reload to one copy meets a handover (91001675) | Twice: N140 |
| N68 | The other five that left a shard unserved or did not end | Not in 1,900 seeds. At their rate on 0.2.0, about three were due. |
| N93 | "No disk holds it", or unmended blocks at the end | Never |
| N96 | An abort in the applier | Never |
| N114 | A content that the source never had, after a rollback and `attach` | 95012009, which confirms the reading of 93000075 |
| N114 | 1044 and 1054 `--with rollback remove-host add-host` | Each of 400 seeds ended. Two failed, both by the simulator. |
| K70 | Two copies seem to differ inside a rollback (231) | 96000306, which confirms that reading |
| K70 | A file is lost while the nodes change (74) | 96001292 |
| K70 | Random runs missed the removal of three rules | Not tried again. Each has a named scenario, in `Handover.*` or `HandoverFaults.*`. |
| K67 | 128, 9000818 and 5005495 | No failure was like theirs, though the restores of K45 outlasted the run, as that of 128 did. The simulated operator now also takes the ways out above. |

## Why N93, N96 and N114 were not replayed

| Row | What was tried | What is known |
|---|---|---|
| N93 | The history was searched for the seeds and their builds. | The two of "no disk holds it" were never recorded, nor was the build on which 313 failed. There is nothing to replay. |
| N96 | The same | Its seed was not recorded, and it ran with a patch that was never committed. It was listed 13 minutes after 4ada4e79, which ended an abort in the same file in a seed with moves. |
| N114 | A build of c4ae2163, on which the sweep in the same entry ran. It had a busy machine's lowest priority, got through 12 of 489 steps in 12 minutes, and was given up. | No record says that 1044 and 1054 ran on that commit. 1044 was listed with 93000075, whose cause 95012009 confirmed. Why 1054 never ended is not known. |

## With a narrower oracle

Any harmed standby disk once excused a failed promotion, and "no disk holds it". A disaster is now excused only if some part has no sound copy of the whole image.
A commit is excused only by a damaged disk, or by one that was swapped within 10 s or has yet to catch up.
200 seeds from 620000001 `--with disaster swap-standby-disk` then passed. Neither there nor in seeds 1 to 200 did N93 or N96 recur.
