# Checking every cut in a simulated group

## The problem

The store, the chain and the cut protocol each had a model test, and the lab checked one image a
run. Nothing checked the joins between them, and a wrong cut that a later one overwrites is
invisible to a check at the end.

## How the oracle gets an image

| Option | Cost | Verdict |
|---|---|---|
| Fork the disks and promote a real node at each commit | Guessed at 1 ms a copy, so over 0.5 s a seed | Not built. Real promotions end each run instead. |
| Follow the shipping stream | Cheap | Not built. It says nothing of what is on the disk, or durable. |
| Shadow each journal as it is written | Cheap | Not built. It needs state across old disks, truncations and changes of role. |
| Read superblock, staging, journal and volumes off the simulated disk | 170 lines, no state | Chosen. A seed takes 0.14 s in all, with about 95 cuts and 1,200 answers. |

A shard takes writes in the order sent, so its content is always that of some prefix of them. The
history maps a fingerprint of each prefix to the span of true time in which that prefix is a right
cut. A cut is right if the spans of all shards meet. The end of the common span gives the true lag.

## Faults found

Rates are rough, from sweeps of a few thousand seeds on a changing tree.

| Fault | Effect | Rate | Fix |
|---|---|---|---|
| A finished comparison was reused after a source restart had raised the chain's base | Wrong image: the records before the base were never sent | 1 in 1,000 | A comparison stands only while the base and the copy's progress do |
| Batch numbers were reused by the next channel, so another copy's equal count passed for the same content | Wrong image | 1 in 1,000 | Each channel has its own durable generation; a fork rewinds |
| A restarted source numbers cuts on from the copy that it meets, so another copy can hold older cuts under higher numbers | Commits stopped for ever; an old cut could be committed or promoted | 1 in 5,000 | Such cuts are kept but not listed, and the floor passes them |
| A restarted copy with an old disk was judged by the survey's older record | Status said promotable | 1 in 2,000 | A copy that is out of touch and behind does not count |
| Journal damage that the sender or a read found did not stop the store | Writes were acknowledged that could never be applied or shipped | 1 in 170 | Whatever finds damage stops the store |
| The same for staged data | A second copy never caught up, and said nothing | Once | The same |
| A read on the store's worker was dropped when the shard was fenced | The client hung | 1 in 700 | Closing the frontend fails it |
| A new epoch destroyed the primary that a shut-down was waiting for | SIGTERM never ended | Once | Leaving the role starts the drain |
| Saved old content had no checksum (found by reading) | A flipped bit would be shipped | | Checksummed; on damage the cycles merge |

One seed showed a switchover that lost a write. Its trace fits the reused numbers above, but the
build that ran it was gone before that could be confirmed. It has not come back.

A node that was told to stop no longer witnessed its disk in etcd while it waited to seal, so a copy
of the disk from its last second passed as current. It now goes on witnessing.

Three faults were narrowed after failures, and a second reader found each too loose, and one check as
well (see [audit.md](audit.md)). They were tightened, and 26,000 seeds then showed no new kind of failure.

| What | Now |
|---|---|
| `flip-bit` | Spares only a machine that has lost power and not started again |
| `roll-back-target-etcd` | Empties the first source's etcd in any epoch, but not together with a lost disk there |
| Verify | May call a block unreadable only on a disk that is damaged, or failed a read during that verify |
| "Never older" | Carries its bound from cut to cut, so a content that recurs excuses no step back |

## The large sweeps

Each row has fresh seeds. A seed means the same only on the same build.

| Build | Seeds | Failed |
|---|---|---|
| `2eb27f6`, before commands were in random runs | 102,000 | 30 |
| `3ee05cb` | 102,000 | 11 |
| `fb3aeb2`, with commands | 40,000 | About 20 |
| `8a874a0` | 20,000 | 5 |
| With pledged histories | 60,000 | 12 |
| With the next ten commits | 80,000 | 9 |
| With restores by the image's sizes | 60,000 | 4 |
| `4c92791` | 56,000 | 8 |
| `b8d4253` | 60,000 | 1 |
| `934e204`, from seed 1,000,001 | 120,000 | 4 |
| `51e9e90`, from 2,000,000 | 60,001 | 3 |
| `8fde17f`, from 2,063,001 | 37,000 | 0 |
| `ecba37c`, with the narrower checks, from 2,100,001 | 20,000 | 1 |
| `8cef7ba`, from 2,120,001 | 30,000 | 0 |
| `e628345`, from 3,000,000 | 15,001 | 1 |
| `3eb6c64`, from 4,000,000 | 50,000 | 3 |
| `7221675`, from 4,050,000 | 20,000 | 1 |
| `2031122`, from 4,070,000 | 30,000 | 1 |
| `f68a9eb`, which has the same product, from 4,100,000 | 4,000 | 0 |

The last four rows ran beside chaos and sanitizers, at a load average of 14 to 184 on 32 cores. The
failures since `934e204` are all cured.

| Seed | What was seen | Cure | Scenario |
|---|---|---|---|
| 1085393 | A wrong cut, in a database that a promotion would withhold | The oracle's mistake: [see below](#a-cut-from-the-middle-of-a-restore). | `TornCut.*` |
| 1116930, 2046860 | **A volume was refused, and the status did not say so.** A restore was interrupted and the lost shard detached, so the next plan left the other hosts alone. | [The hold](restore.md#other-decisions) is durable and in the status, and the next run withholds the volume. 2046860 was matched by its log, not replayed with the cure. | `Interrupted.*` |
| 1009527, 1069498 | A promoted shard never served | [An owner that cannot serve](promotion.md#an-owner-that-cannot-serve). The seeds no longer replay. | `Succession.*` |
| 2031243 | **Commits stopped for good.** The leader waited for a joining shard until the members had 16 more cuts. Their journals were full at 11, and only a commit makes room. | The wait also ends after 2 s. | `Joining.TheWaitEnds…` |
| 2032214 | **A salvage undid answered writes.** A stand-in had shipped more than the node's own disk kept. | [Such a shard gives nothing](../measurements/return-trip.md#salvage-after-a-promotion-from-old-disks). | `Salvage.IsEmptyIfAStandIn…` |
| 2115665 | A switchover stopped the writes just after a reload had added a volume. Its first copy could not end, and each new run refused. | The switchover is called off. The seed was matched by its log. | `Reload.ASwitchoverThat…` |
| 3005650 | **A shard could not be restored.** It had never served, so it rightly began on an empty disk that was lent to its node, and its own disk was then rightly refused. The simulated operator had no step for that. But `restore`, which the status named, refused too, since the standby had no image of the shard. | With `--yes` it keeps what the disk holds, withheld. Zeroing the volumes would have destroyed what may be the only data left. The operator takes this way only for a shard that first served on a lent disk. | `restore`: `NoImage.*`; `Changes.ANewShardThatBegan…` |
| 4962, on `6ebb43a` | A reload waited a minute and failed. A shard of a new group was waiting to hear from a new standby node, which is started only after the reload. | The reload does not wait for a shard that was waiting before it. | `Changes.AReloadDoesNotWait…` |
| 3100367, on `d5fd946` | A volume that was added during a restore was served, where a later plan was to withhold it. | The check's mistake. The node refused that plan, an earlier order ended the restore, and the volume was new. The check allowed that only if the earlier plan had needed `--yes`. | None |
| 4041106 | **A restore gave a content that never was.** The commit passed a volume's growth between the plan and its pins. The newer cut was pulled with the older size, so the new part was zeroed. | The command plans again if a pin is of another cut than the plan describes. | `restore`: `LateCommit.*`, which has the race at one of its five moments |
| 4007079 | A promoted cut seemed to hold a write from 6 s later. | The check's mistake. A volume newer than the cut came back as an empty file, and a client had once zeroed all of it for 21 ms. Zeroes now count as a new file if the volume had them only after the cut. | None |
| 4060227 | A volume seemed to have two images at one cut. | The first form of that mend was too wide: it also took zeroes that the cut did hold for a new file. | None |
| 4046246 | The run filled 18 GB, and was ended by hand. | The check's mistake. A restore was rightly refused 17 times while a reload was under way, and each try multiplied its windows of time. It drops repeats, and the same run passes. | None |
| 4074873 | The operator was stuck on a new shard that lost its disk 40 ms after its node's first start. | The simulated operator would go without an image only after a lent disk. It now does so for any shard that no committed cut has held. | None |

With `--outside roll-back-source-etcd`, seeds 60 and 260 of `f68a9eb` do not recover. They were not looked into.

What the sweep of `4c92791` found is under [Left open](commands-in-simulation.md#left-open). The sweeps before `934e204` found
these faults of the product. Each now has a scenario.

| Seed | Fault | Fix |
|---|---|---|
| 415728 | **Commits went back.** A paused copy heard of a later term, and then took a dead source's older cuts, under higher numbers. | A copy that is out of step hangs up when the committed term changes. |
| 416675 | **Wrong content.** A reload reopened a connection whose shard had stopped on a failed sync. | It stays ended. |
| 9652 | **Wrong image.** `promote --at` did not withhold a volume that became whole since the last stored commit. | The status dates it by the cut that it speaks of. |
| 743589 | **Wrong image.** Going back past a growth uncovered what the file had held. | It is zeroed again. |
| 4388, 646403 | **Wrong volume.** A restore took a volume for sound because a standby on an older config did not list it. | The copy says what its image has, not what it lacks. |
| 516608 | **Half a database** was served after a switchover whose config lacked a new volume. | The nodes name its database. |
| 668360 | **A salvage left writes out**, as a full disk had kept their list from being stored. | The journal keeps them until it is. |
| 936131 | **A salvage left writes out.** A comparison with a lagging second copy began the backlog afresh, and the other copy's cut was promoted. A damaged backlog did the same, which the oracle had excused. | The backlog records whether a commit has reached its base. If none has, `salvage` names the shard and compares with the promoted site. |
| None | **Wrong second copy**, if a comparison during a first copy found the leading one equal. | The second copy is compared too. |
| None | A failed read while a history was loaded cut off a sound entry. | Only a bad checksum is a tear. |
| 528706 | A detached shard that missed a rejoin stayed read-only after its promotion. | It leaves the old role. |
| 501242 | A full or failing disk dropped the history between `promote --at` and the rollback. | The promotion pledges it, durably, on each copy that is to serve. |
| 668109 | A restore went on at the seal, though the standby had unanswered writes past it, and the shard stopped again. | It begins a new era. |
| 426851, 661671 | A shard waited for ever for a neighbour that had left the config, or for a tail with a removed volume's writes. | The first can be restored, and the second is put back. |
| 432640 | Commits waited for ever for a joining shard. | The wait ends once the members have moved on. |
| 523937 | A deposed site's status hid a stopped shard. | It is shown. |
| 520367 | Verify reported a file's tail beyond what the source serves. | It compares what the source's cut has whole. |

Most other failures were the simulator's. The oracle read a torn superblock slot, only one of two
copies, or disks that had been promoted since. Its operator did not restore a shard whose last writes
went with a neighbour's disk, or run a rejoin or reload again that a fault had undone.

## A cut from the middle of a restore

Once the lost shard is detached, cuts go on while its partners are rewritten. The oracle excused any
content of theirs in a cut that was *committed* during the restore. Seed 1085393 committed cut 38 at
9.11 s, after a restore that ran from 8.06 to 8.69 s.

The new check asks when the cut was *taken*. Each byte must be from before or after the restore, the other
shards must date the cut within it, and the standby's status must name the volume. With only the oracle
changed, the seed replays and passes: both torn volumes of cut 38 are such blends. The old oracle fails both
`TornCut` scenarios. It rejects the cut that is rightly withheld, and accepts bytes that no restore brought.

## Checks that were too loose

| It accepted | Now |
|---|---|
| Any stop of a shard that is being removed | Only that of a home which a promotion did not choose, and which lacks the cut |
| A shard stranded by a neighbour whose disk had ever been swapped | Only a swap since etcd named that neighbour's newest tail |
| A salvage that ended at "unlisted" | It goes on by comparison, as the command does. Forced on every salvage of seeds 1 to 3,000, it checked 451 parts and none failed. With the findings dropped, 11 of 300 seeds failed. |
| In the audit, a withheld volume that served under its usual name | Both names are tried on every node |
| No flipped bit in the last sync | Bits flip anywhere, since [the store mends that](store.md) |

## Wrong guesses

- The first fix for the reused numbers offered the stale cuts, to unblock the floor. That ended the
  stall, and would have committed an older image over a newer one. The oracle did not object, since
  an old cut is still a right one. It now checks that commits and promotions never go back in time.
- Three wrong images all followed an old target disk, which looked like the cause. In the one that
  was traced, the disk only had to be empty; the source's restart did the harm.
- Failing seeds cannot be kept as tests: any change to the product moves every later event, and the
  seed then passes for no reason. Scenarios pin the faults instead.
- Holding a first copy back during a comparison closed only one way to a wrong second copy. Comparing
  the second copy closes all, and replaced it.
- The first 200 seeds all passed. The first wrong image was at seed 2,539.

## Removing each rule

`src/simulation/remove-each-rule 300 8`. "Seeds to notice" is the first failing seed.

| Rule | Seeds to notice | A named test that notices |
|---|---|---|
| `a-failed-read-is-no-tear` | over 100 | `Layer.AnEntryThatCannotBeReadIsNotCutOff` |
| `a-later-image-comes-before-an-heir` | over 100 | `Succession.IsRefusedWhileTheStandbyHasALaterImage` |
| `a-removed-neighbour-is-lost` | over 100 | `WrongDisk.AShardDoesNotWaitForNeighboursThatHaveLeftTheConfig` |
| `a-silent-standby-may-hold-a-later-image` | over 100 | `Succession.IsRefusedWhileTheStandbyIsSilent` |
| `alone-before-answering` | 243 | `MirrorFaults.TheGroupRecoversWhenTheMachinesReturn` |
| `an-heir-withholds-split-databases` | over 100 | `Succession.WithholdsADatabaseWhoseOtherVolumeMayHaveGoneOn` |
| `an-uncalled-target-asks-for-the-epoch` | over 100 | `Succession.ASiteThatLostItsEtcdAndEveryDiskLearnsThatItWasPromoted` |
| `announce-each-round` | over 300 | `ResumeTest.AComparisonThatFitsOneBatchDoesNotPassForAListOfChanges` |
| `ask-before-a-promoted-disk-serves` | over 300 | `OldSourceDisk.ACopyFromJustBeforeAPromotionIsNotPromotedAgain` |
| `ask-peers-for-the-epoch` | over 300 | `OldSourceDisk.AnotherNodeKnowsOfAPromotionThatEtcdHasForgotten` |
| `cancel-outruns-the-swap` | over 300 | `InterruptedSwitchover.ItsSwapCannotLandAfterACancel` |
| `change-volumes-alone` | over 100 | `Seeds/Reload.NoStandInShipsWritesThatTheStandbysListOfVolumesLacks/0` |
| `changes-reach-back-to-the-cut` | 3 | `Seeds/Reload.AGrowthThatAPromotionLostReadsAsZeroesWhenItIsRepeated/0` |
| `check-by-later-exchange` | over 300 | `CutRules.AStallHiddenByASlowExchangeCostsTheCut` |
| `coarsen-only-open-cycle` | over 300 | `ChainModel.EveryFinishedCycleIsExactlyTheImageAtItsEnd` |
| `commit-by-identity` | 22 | `Disks.OlderCutsUnderHigherNumbersAreNeverCommitted` |
| `commit-waits-for-both-copies` | over 300 | `Switchover.InterruptedAtEachStepLosesNothing` |
| `commits-never-go-back` | over 300 | `Disks.OlderCutsUnderHigherNumbersAreNeverCommitted` |
| `compare-histories` | over 300 | `Disks.ASourceThatReusesShippedPositionsIsFoundOutByTheStandby` |
| `compare-no-older-than-the-base` | over 300 | `ResumeTest.AComparisonStartsAgainIfAPowerCutLeftTheVolumesOlderThanItsBase` |
| `compare-the-partner-too` | over 100 | `ChangedVolumes.OneThatNeverCameReachesTheSecondCopyAfterAComparison` |
| `comparison-needs-its-base` | over 300 | `Disk.AComparisonIsNotReusedOnceARestartHasRaisedTheBase` |
| `copy-around-new-writes` | over 300 | `Copier.SendsEveryByteAndUndoesNoWrite` |
| `cuts-only-rise` | over 300 | `CutRules.AGateDropsACutNumberedBelowWhatTheTargetKnows` |
| `date-a-volume-before-it-is-stored` | over 100 | `Changes.AVolumeIsLackingInThePastFromItsFirstCommitOn` |
| `drill-at-one-cut` | over 300 | `Drill.AgreesOnACutAgainIfAShardMovedOnBeforeItsOrderCame` |
| `drop-half-a-batch` | over 300 | `InboxTest.HalfABatchIsNoPartOfTheNextCut` |
| `each-rejoin-is-new` | 217 | `Changes.AnOlderCopyOfARejoiningDiskIsComparedAfresh` |
| `early-reply-spoils` | over 300 | `Barriers.ANodeThatGivesUpCostsTheCut` |
| `fence-durably` | over 300 | `Fence.HoldsAfterAPowerCutWithNobodyLeftToAsk` |
| `fence-the-lost-disk` | over 300 | `Lossy.TheLostDiskCannotComeBackOnceAPartnerMayHaveGoneBack` |
| `fetch-before-serving` | 224 | `Takeover.MachinesMayGoOneAfterAnotherAndTheStandInToo` |
| `floor-voids-reports` | over 300 | `Commit.PassesOverAReportThatTheFloorHasVoided` |
| `go-on-past-what-was-shipped` | over 100 | `Lossless.IsNotClaimedIfUnansweredWritesWereShippedPastTheSeal` |
| `hang-up-on-an-older-term` | over 100 | `LateBatch.OfADeadSourceIsNotCommittedOverALaterTermsCut` |
| `history-matches` | over 300 | `Model.StoreKeepsItsPromisesThroughRandomFaults` |
| `hold-half-restored-volumes` | over 100 | `Lossy.TheLostDiskCannotComeBackOnceAPartnerMayHaveGoneBack` |
| `hold-reads` | over 300 | `Shipping.AWriteNeverArrivesWithoutOneThatAReadShowedBeforeIt` |
| `hold-replies` | 32 | `Barriers.SixtyBusyNodesOnAFastNetworkCompleteEachCut` |
| `join-with-a-held-cut` | over 300 | `Joining.NeedsTheCommittedCutItself` |
| `keep-reported-cuts` | 1 | `Promotion.FindsAnImageAfterEtcdFallsBackAndThePowerFailsAtAnyStep` |
| `keep-until-committed` | 8 | `ChainModel.EveryFinishedCycleIsExactlyTheImageAtItsEnd` |
| `know-a-volume-by-its-file` | over 100 | `Identity.SwappedFilesAreRefusedUntilTheyAreSwappedBack` |
| `list-before-releasing` | over 100 | `DeposedSite.KeepsItsLastWritesInTheJournalUntilItHasListedThem` |
| `marks-are-final` | over 300 | `Barriers.ClocksMayFailAllTheTime` |
| `mend-only-the-unchanged` | over 300 | `Seeded/VerifySeeds.RepairsWithoutUndoingNewerWrites/0` |
| `mend-the-last-sync` | over 100 | `LastSync.SurvivesDamageToAnyByteOfAnyKindOfRecord` |
| `merge-keeps-progress` | over 300 | `ChainTest.ShippingDoesNotStartAgainAfterAMerge` |
| `mirror-before-showing` | over 300 | `MirrorFaults.TheGroupRecoversWhenTheMachinesReturn` |
| `mirror-from-the-target` | 283 | `MirrorRule.KeepsThePromises/AnswersAloneThenMirrors` |
| `never-overtake-newer-content` | over 300 | `ResumeTest.ACopyThatIsFurtherInACycleDoesNotHideItsPartnersNewerContent` |
| `never-part-a-database` | over 300 | `Seeds/Detach.TheOthersGoOnAndAPromotionWithholdsWholeDatabases/0` |
| `no-cut-under-newer-content` | over 300 | `FeedTest.NamesNoCutOlderThanWhatAPartnerHasGivenTheCopy` |
| `no-cycle-in-fuzzy-range` | over 300 | `FeedTest.ClosesNoCycleAmongTheRecordsThatARestartReplays` |
| `no-image-holds-half-a-restore` | over 100 | `Interrupted.APromotionWithholdsThePartnerThoughTheLostShardHasLeftTheConfig` |
| `no-records-under-a-cycle` | over 300 | `ResumeTest.ARestartedSourceFinishesACycleBeforeItShipsRecords` |
| `no-tail-is-lost` | over 300 | `MirrorRule.KeepsThePromises/TheOnlyFullTailIsLost` |
| `note-again-when-idle` | 297 | `LostEtcd.AnIdleShardNotesItsPositionAgain` |
| `note-the-end` | over 300 | `OldSourceDisk.AShardThatStopsLeavesItsLastPositionInEtcd` |
| `number-above-seen` | 135 | `Cuts.RaisedNumbersAreHonoured` |
| `number-complete-cuts` | over 300 | `CutRules.NumbersCountCompleteCutsSoShardsThinAlike` |
| `old-disk-does-not-serve` | 18 | `Takeover.ADiskLostWhileAloneHoldsTheCommittedCut` |
| `one-claimant` | over 300 | `Cuts.AShardWithTwoClaimantsStopsCuts` |
| `one-cut-for-each-number` | over 300 | `Shipping.CommitsGoOnWhenAnOldDiskKnowsAnotherCutByTheCommittedNumber` |
| `one-line-of-batches` | over 300 | `ResumeTest.ACopyWithAHigherCountFromAnotherChannelIsNotTakenToBeAhead` |
| `one-owner-for-each-shard` | 2 | `Seeds/Detach.NeedsConsentAndAShardThatIsAway/0` |
| `plan-for-the-pinned-cut` | over 100 | `Moments/LateCommit.AVolumeHasTheSizeOfTheCutThatIsPulled/0` |
| `pledge-the-history` | over 100 | `Pledge.OutlastsAFullDisk` |
| `promote-only-pledged-copies` | over 100 | `Pledge.ACopyThatMissedItDoesNotServe` |
| `promote-only-with-every-shard` | 15 | `Promotion.IsRefusedWhileAShardHasNoCopy` |
| `promote-the-newest-complete-cut` | over 300 | `Promotion.WithoutEtcdKeepsACommitThatNoNodeHadStored` |
| `promotions-share-a-node` | over 300 | `Decision.WithoutEtcdDoesNotRestOnTheNodeThatMissedThePromotion` |
| `put-back-a-removed-volumes-writes` | over 100 | `WrongDisk.AShardGetsItsTailBackThoughAVolumeHasLeftItsConfig` |
| `raise-the-floor` | 6 | `Shipping.AStalledShardDoesNotWedgeTheOthersBehindFullJournals` |
| `random-term` | over 300 | `CutRules.ARestartedLeaderStartsAnotherTerm` |
| `record-incarnation` | over 300 | `Model.StoreKeepsItsPromisesThroughRandomFaults` |
| `repeat-an-accepted-promotion` | over 300 | `Etcd/RunAgain.OnTheOtherOfTwoNodesDoesNotDecideTwice/1` |
| `resend-a-cycle-under-older-records` | over 300 | `ResumeTest.ACycleIsSentAgainOnceAStandInHasPutOlderRecordsOverIt` |
| `resend-what-the-target-lost` | 3 | `ResumeTest.ACycleIsSentAgainOnceAStandInHasPutOlderRecordsOverIt` |
| `restore-whole-databases` | over 300 | `Lossy.ALogDoesNotGoBackWithoutItsData` |
| `revoke-a-disk-before-its-heir-is-named` | over 100 | `Succession.TheLostDiskDoesNotServeThoughNobodyWhoKnowsOfItsHeirRuns` |
| `roll-back-at-rest` | over 300 | `Seeded/WindowSeeds.APromotionInThePastOutlastsCrashes/0` |
| `salvage-nothing-older-than-the-cut` | over 100 | `Salvage.IsEmptyIfAStandInShippedMoreThanTheDiskKept` |
| `same-seal-around-the-cut` | over 300 | `MirrorRule.KeepsThePromises/UnsealsUnheard` |
| `save-fenced-tails` | over 300 | `MirrorRule.KeepsThePromises/ItsNeighboursRestart` |
| `save-for-views` | 2 | `Drill.RunsOnSecondCopiesWhileANodeIsDown` |
| `save-the-notes` | over 300 | `LostEtcd.AfterAPowerCutTheSitesOwnNotesTellCurrentDisksFromOld` |
| `save-until-delivered` | 20 | `ChainModel.EveryFinishedCycleIsExactlyTheImageAtItsEnd` |
| `serve-only-the-promoted-cut` | over 300 | `Promotion.AnOldDiskAtThePromotedSiteNeverServes` |
| `silence-is-no-evidence` | over 300 | `LostEtcd.AnOldOrEmptyDiskWaitsForTheStandbyAndIsRefused` |
| `size-belongs-to-the-cut` | over 300 | `Seeds/Reload.ACutFromBeforeAGrowthHasTheOldSize/0` |
| `store-commit-before-apply` | over 300 | `InboxTest.TheVolumesStayAtTheCutThatARestartWouldClaim` |
| `switchover-drains` | 109 | `Switchover.InterruptedAtEachStepLosesNothing` |
| `sync-extents-before-checkpoint` | over 300 | `ChainModel.EveryFinishedCycleIsExactlyTheImageAtItsEnd` |
| `sync-history-before-applying` | 77 | `Window.TheDeposedSiteRejoinsAPastAndEachSiteStartsANewHistory` |
| `take-the-highest-record` | 2 | `Rejoin.TakesBackWhatWasShippedButNeverCommitted` |
| `tell-other-nodes` | over 300 | `OldSourceDisk.AnotherNodeKnowsOfAWriteThatEtcdAndTheStandbyMissed` |
| `unmark-a-broken-history` | over 300 | `Recorder.LetsTheApplierGoOnOnlyOnceAHistoryWithAGapIsVoid` |
| `unseal-before-answering` | over 300 | `MirrorRule.KeepsThePromises/FindsItsSeal` |
| `verify-at-one-cut` | 104 | `Seeded/VerifySeeds.RaisesNoFalseAlarmInABacklog/0` |
| `verify-only-what-the-cut-has` | over 100 | `Changes.VerifyLeavesOutWhatThePromotedCutDoesNotServe` |
| `void-when-etcd-goes-back` | over 300 | `MirrorRule.KeepsThePromises/EtcdGoesBack` |
| `wait-a-moment-for-the-partner` | over 100 | `Seeds/Reload.NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain/0` |
| `wait-for-a-lost-tail` | over 300 | `WrongDisk.DoesNotCondemnAShardWhoseTailIsOnTheRightOne` |
| `withdraw-undecided-cuts` | over 300 | `FeedTest.DoesNotWaitAtAnUndecidedCutThatTheApplierHasPassed` |
| `withhold-stale-volumes` | over 300 | `Seeds/Detach.TheOthersGoOnAndAPromotionWithholdsWholeDatabases/0` |
| `withhold-what-the-command-does-not-know` | over 100 | `Changes.APromotionWithAnOlderFileStillWithholdsAWholeDatabase` |
| `wrong-disk-keeps-no-tails` | over 300 | `WrongDisk.IsGivenNoTailThatItsOwnDiskWouldThenLack` |
| `zero-a-later-growth-again` | over 100 | `Changes.APromotionThatGoesBackPastAGrowthServesZeroesThere` |

The rows come from several runs, on different commits. The random runs seldom notice a rule within
300 seeds, so the named tests carry the weight. `withdraw-undecided-cuts` guards only progress:
without it the sender waits at a cut that the applier has passed.

The rows with "over 100" had 100 seeds: `plan-for-the-pinned-cut` on 1165c4c, and 25 on 3eb6c64. At first the script found no test for
seven of them. Six have theirs among the history's tests, which it did not try; those were run by hand.
Nothing noticed `hang-up-on-an-older-term` any more, in 40 seeds of its scenario. The likely cause is that a
copy now waits half a second for its partner, and new commits outrun the old cuts meanwhile. The scenario now
also holds those commits back, and 4 of its 20 seeds fail without the rule.

## Excuses that went

A failed restore was excused at any promoted site without a standby, which is the very case that second copies
are for. It is now excused only if no sound disk was ever seen to hold an image of that shard in the epoch.
The operator no longer restores a shard whose seal etcd forgot, and reads reasons, not messages.

`PausedCopy` had stopped reaching `hang-up-on-an-older-term`. The likely cause is that a source's start now waits a
second for the silent copy, and the old channel times out meanwhile. `LateBatch` holds a channel open by itself.

Once a source's volume was struck, every node counted as damaged: no disk was read at a commit, any request could fail,
one mark skipped the salvage check, and a run with a lost block owed no recovery. Now a strike excuses its own blocks. An image
with such holes must match some prefix of the history in all the others, and those prefixes give its windows. A simulated
operator overwrites a block that no copy has, and the run must then end like any other. In 300 seeds that all struck
volumes, 24 had left through that excuse.

That found no wrong byte by itself. It found a copy that would not give a block because it had lost its own checksums,
and several faults of the oracle: it took the rest of a cut mark for data, and lost blocks in a salvage for zeroes.
A swapped volume still counts as unknown on its node until the end, when every copy is read whole.

## Faults that last

The sweep already cut the path between two nodes, but every fault healed within seconds, and only named scenarios demanded progress
meanwhile. `lasting.cc` now does. Seeds 1 to 300 of `--with lasting-fault` passed at once, so it found no stall that was not known. It has no thin or slow paths,
and no backlog during the fault, which is where testers found theirs.

A longer sweep ran on bf66109 with the change of "Excuse a starved host only while its channel shows a full link". No seed up to 1792 failed during its lasting fault.
Four failed in the ordinary strikes. All four repeated on a rebuild of that tree, and each passed there with its mend:

| Seed | The verdict | At fault | Cause |
|---|---|---|---|
| 1792 | No disk has kept the whole cut of a shard that is left behind | The product | Its only copy had missed that cut's commit, and [staged a backlog over it](../bugs/kept-cut-past-the-image.md). 887e4c1 had mended that meanwhile. |
| 1010 | A salvage has content that the source never had | The oracle | Since e655c16, a shard that lost both promoted copies is restored from the deposed site. The promoted site then has those writes, so the rejoin does not set them aside. The oracle still laid the salvage over the promoted cut. It now takes the restored image, if that has all that the old source answered. |
| 1122 | The standby's status stays at a cut that the site has forgotten | The console | The site lost both disks, its etcd went back, and it numbered its cuts again. The console's survey remembered cut 331. The product's `Observer` begins afresh then. The console now does too. That landed later, when the seed passed without it too. |
| 494 | A handover never ends | The oracle | A restore was to pull from a second copy with a rotted block, of a part that no client had seen since the promotion. The oracle had no history to fill the block from, so the operator never agreed. It now uses the epoch before, if just one content fits. |

`Rejoin.NoWriteIsMissingFromAShardThatWasRestoredFromTheOldImage` repeats 1010. The last two have no scenario.

## Moves and rollbacks in a third of the runs

They were in 12% and 10% of ordinary runs, so about one run in 80 had both, and features break where they meet. Now one in nine has.

| Shares | Seeds | Processor time for each | Changes of owner in 100 | Rollbacks of a part in 100 | Failed |
|---|---|---|---|---|---|
| 12% and 10% | 1 to 100, on two builds | 1.1 s and 0.9 s | 29 and 44 | 10 and 7 | 0 |
| A third each | 1 to 300 | 1.8 s | 162 | 37 | 1 |
| The same, with the operator mended | 301 to 500 | 1.7 s | 103 | 34 | 0 |
| All with rollbacks | 1 to 200 | 1.8 s | 40 | 75 | 1 |

The machine was busy. The 200 seeds of `make test` take about 160 s more of one core, in eight blocks that run side by side.

Seed 207 was the simulated operator's fault: it did not restore a shard that a promotion gave to a node with no image, if that node's disk had been struck earlier. It does now, and the seed passes.
It also restores a shard that was handed over to a lent disk. Seed 8 with rollbacks was N141: a parted database gained a volume on another shard. N140 failed none of these.
