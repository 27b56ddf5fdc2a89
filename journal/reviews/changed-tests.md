# Review of changed tests

By a helper who wrote none of them, under the rule for fault tests. It covers each change to a test, harness, oracle,
simulator or lab checker that existed at `2950733`, up to `fbd07f7` on `next`. It is by reading only: nothing was built
or run, so no test was seen to fail without its fix. Tests that were only added to an old file are not listed.

## Looser without cause

| Test | What changed | Why it is looser | What would make it as strict |
|---|---|---|---|
| Chaos rounds, `Examiner::check_unharmed` (e593c98) | The slowest write's limit was 1 s. It is 1 s plus twice the slowest sync of a witness. | Issue 22 forbids a longer limit. It has no cap, the sync need not overlap the write, and the product's own load slows the witness. After one sync of 1 s, a write that waited out a standby fault of 3 s passes. | Restore 1 s, and only print the witness. A second best is to take off only the stall that overlapped that write. |
| `test_backlog_gives_its_disk_space_to_writes` (3951137) | 106 MiB in one run, then an empty log. Now a `status` after each MiB, and the smallest sample must be at most 4 MiB. | Demanding zero was wrong. But the pauses give the product time to free space, and the log may grow back to any size. | Write without pauses, sample from a thread, and demand at most 4 MiB at the end too. The failures had at most 1.8 MB. |
| `LongOutage.*`, `lose_victim` (8604b07) | The host is wiped only once its client is idle. | Demanding an unanswered write was wrong. But these tests now never lose a host in the midst of a write, and `TheHostMayDieJustAfterANeighbourRestarted` can slip past its 20 ms. | Wipe at the old moment, and demand every answered write in the promoted image. Keep the idle form for equal sites. |
| Simulator, `Auditor::read_drill` (823cd10) | It skips a shard that the product's point does not list. | Older points do need a skip, but it takes the product's word. A point that wrongly drops a shard passes. | Report a skipped part unless the oracle has it outside that cut. |
| `test_status_has_both_images_until_the_host_is_back` (1209bf8) | It discards the first status that leaves a host behind. | Slightly: the gap of 4 s is read later, so a host that is left behind too early could pass. | Also demand `lag_seconds > 4` of the first status. |

## Looser, and ordered by an issue

| Test | What changed | Order |
|---|---|---|
| `OneMachine.CostsLittleLag…` (294d777) | The lag may be 4 s, not 1 s, for PowerCut, Paused and CutOff. The other three keep 1 s. | 24 withdraws the 1 s, and 22 forbids a takeover for a stall of 2 s. |
| `Mirrors.StayOnASlowNetwork`, `AutoMirrors.Stay…`; four `Budget.*` deleted (48de0da) | The verdict is reversed, and the check of the p99 is gone. | 24, S2 |
| `Lab.up`, `test_the_lag_of_an_outage…`, `test_second_copy_is_promoted_in_place…`, `test_promotion_asks_before…` (2bf3034) | They wait for every copy. So no test that uses `up` strikes while a second copy still starts. | 22, step 3. See below. |
| `get` in `test_watch.py` (2bf3034) | A reset is tried again inside `wait_until`. A direct call still fails. | 22, step 3 |

**S6 and H11.** Issue 22 says that such waits would hide these, so each needs its own test. They have them:
`SickStandby.NeverHoldsTheOnlyImage`, `ReturningStandby.*` and `StalledNode.*`. But the two `s06_*` cases are still marked as
expected to fail, with no row in `journal/bugs/open.md` or the README. So are those of S3, S5, S13, S16 to S19, H1 and H3.
Each should be listed if it is open, and unmarked if it is mended.

## As strict

| Test | What changed |
|---|---|
| `ported-older-image-is-refused` | It also tries `promote --image whole`, before `detach`. Fault, timing and the check of data are the same, and the case asks only for "some command". |
| `Channel.*`, three tests (6b2ac39) | The first handshake waits its turn, as the product's dialer does. The 200 ms stay, and silence in a handshake keeps its check. |
| `Reload.ASwitchoverThatAnAddedVolumeOvertakes…` (574dbc8) | The standby gets the config later, since W19's fix would refuse at once. It now demands that the race was reached. |
| `Reload.ABadFileChangesNothing`, `test_without_a_takeover_whole_databases_go_back…` | One more check each. |
| `Lossless.AnOldDiskGetsOnlyWhatDiffers` (65bdd98) | The set-up fills the stretch. Exactly 64 KiB is still demanded. |
| `test_what_a_reverted_site_answers…` (0527d3b) | It demands W18's exit code, and the write in one exact file. |
| `test_backlog_and_half_filled_staging_open_whole` (265831d) | The set-up on 0.1.0 reaches staging first. Later writes and checks are the same. |
| `flip_bit_in_journal` (2bf3034, 4be31f9) | It waits for the end of recovery, and still demands the content. |
| `fail_back` in `test_second_copies.py` (1225314) | It passes `--yes`. The refusal has its own test. |
| `Checksums.AReaderThatMustNotWait…` | The mark must also have the block's checksum. |
| `HalfCopied.returnable`, history's `Rig::reserve`, `Copier.SendsEveryByte…`, `Budget.HoldsGet…`, `promote_at`, `Tunnel` | They follow new signatures. A refusal still fails. |
| Set-ups of `Pacing` and `FrontendTest` | Hooks for new tests. The old ones run as before. |
| `is_stand_in` to `is_absent`: `SiteStatus`, `Status.SaysWhy…`, mirror's `Site`, the simulator's client and mayhem, the audit (9776ef2) | The new name has the old meaning. |
| `look` in `observer_test.cc` (b4adeb0) | An endless wait now fails. |
| Oracle, `check_coverage` | One excuse is gone. Stricter. |
| `fail_reads_and_writes` | It adds `EBADMSG` and a shortage of descriptors. Its two new draws change what an old seed does. |
| Simulator's console (97fbcc1) | It asks with no grace, as before. |
| `begin_edit_of_nodes` (9aa95f0) | The same condition, now that an epoch names every owner. |
| `salvage_by_comparing` (a8d2f1e) | It does not read a swapped disk, whose content it never judged. |
| Fake clock, disk, loop, machine, network and socket | New faults and hooks only. |
| Load driver, `HandoverProbe`, resync benchmark (26a4101) | No writes beyond the schedule; the probe's first write comes first; a silent node is not taken for drained. |
| `Deployment`; two docstrings | It claims its addresses. |
| Simulator, `Files::hand` (cbdd131) | A refusal comes by callback. The one test that checks it without waiting also demands its effect. |
| Fake disk (fbd07f7) | A read of no bytes no longer fails, as on a real disk. |
| `Recovery.ATornSyncNeverComesBack`, `LastSync.CostsOneFlush…` (9d99389, on `marks`, not on `next`) | The tear is now in a sync that was never answered. One more write is counted, for the witness, and still one flush. |

## Tests that are newer than `2950733`, and were changed again

Those that `changed-tests.md` names, and one more. Others were not searched for.

| Test | What changed | Verdict |
|---|---|---|
| `Ending.ASlowDiskCostsLagAndNoPoint`, `StalledNode.IsAskedForTheGroupsConfig`, `Observer.DoesNotOfferAnImage…` | Set-ups that reach the state which the checks assume. | As strict |
| `test_a_promoted_site_does_not_finish_saving…` | It counts bytes written, on a larger trim. | As strict, on its author's word that the old one passed without the fix |
| W31's expected failure | It shows the half that stays open. `SourceStatus.HasNoLag…` has the other. | As strict |
| `test_the_whole_image_is_promoted_on_a_full_disk` (R4k, fbd07f7) | As an ordinary test it always demands the promotion, but it waits for the reserve before it fills the disks. The old one waited 3 s. | Looser in that: a disk that fills before the reserve exists is not tried. Keep the old form beside it. |

## What was done about those

These were made after the reading above, by the author of some of the changes, and have had no second reader.

| Test | Outcome |
|---|---|
| Chaos, `check_unharmed` | The change is undone. The limit is 1 s again. |
| `test_backlog_gives_its_disk_space_to_writes` | It writes without pauses, and samples beside that. It demands no size at the end: the log may rightly use what the disk can spare again. |
| `LongOutage.*` | `TheHostMayDieInTheMidstOfAWriteAndOfThatRestart` wipes at the old moment, and demands every answered write. |
| `test_status_has_both_images_until_the_host_is_back` | The first status must show over 4 s too. |
| `Auditor::read_drill`, `test_the_whole_image_is_promoted_on_a_full_disk` | Not mended. |

`test_a_volume_whose_first_copy_is_incomplete_raises_no_alarm` now runs its two commands in the other order. The one over all volumes
took 31 to 36 s, and the copy 32 s, so the other could find the volume whole and rightly say "equal". The assertions are unchanged.

## The changes from 637f221 to a4d0155

By a helper who wrote none of them. It covers `637f221..a4d0155` on `next`. It is by reading only: nothing was built or run,
so no test was seen to fail, and no advised edit was tried. New simulator tests are seeded, and most were not read for timing.

### Looser without cause

| Test | What changed | Why it is looser | What would make it as strict |
|---|---|---|---|
| `tests/audit/checker.py`, P5 | A null `promotable` passes during any fault. | A fault of a source host or of the link excuses it too. It also loses the excuse for an unstruck, busy node, so it may fail now and then. | Add `Harm.strikes_the_standby`, and set it wherever a standby node is struck or reloaded. Return True for null only during such a harm, and else fall through to `silent`. |
| R4m, now `Stragglers.AHostThatShipsSlowerThanItWritesIsOne` | 12 s in place of 60, a larger journal, another load. | In 12 s a limit of 10 s can hardly be passed. The old load broke the oracle's stall check, and no test shows that now. | 240 writes and a journal of 128 MiB. Keep the old load as a known bug, or record why that stall is allowed. |
| `test_a_returned_host_catches_up_on_a_nearly_full_standby` (S25) | The last wait was 35 s. It is the default, 60 s. | A longer limit, which the authors' notes omit. | `lab.wait_until_replicated(timeout=35)` |
| `keep_out` in `testing/simulator/two_images.cc` | It strands the host, but its undo heals only the partition. | That host gets no detour until a `heal_all()`, so sweeps try fewer. | Add `cluster.network().unblock(node, "carry")` to the undo. |
| `cases/s05_slow_source_stalls_group.py` | Deleted; not in the authors' notes. | It gave a real node 0.4% for 120 s. What stands for it gives 1%, for a short time. | Run the old case once on `next`, and add `starve(2ms, 500ms)` for 120 s to `Starved.*`, with the lag under 30 s. |
| `test_the_whole_image_is_promoted_on_a_disk_that_it_filled` (R4k) | Deleted; not in the authors' notes. | Only the simulator (`TwoImagesOnASmallDisk`) has this load now. The new real test uses a trim, and frees space first. | Move it to `test_two_images.py` as it was. |

### Looser, with cause

| Test | What changed | Cause |
|---|---|---|
| `LastSync.CostsOneFlush…` | Exactly 2 flushes, not 1. | R4a's witness. It is a real cost on the write path, so measure H13 again. |
| `StoppedCopy.HasALaterImage…` | A member's copy passes if it has the shard's last cut. | No later image can exist then. It is stricter for an outsider. |

### As strict

| Test | What changed |
|---|---|
| `Recovery.ATornSyncNeverComesBack`, `expect_no_tear_hurts`, the recovery fuzzer | The first tears a sync that is not durable; `IsNotDroppedForWideDamage` has the other case. The rest are stricter. |
| C4's two tests, `HalfCopied.IsNotAttached…` | They demand the data in place of a refusal, and that the moment came. |
| `test_failover`, `test_clocks` | The same bounds, on the source's new field. |
| `test_the_whole_image_is_promoted_on_a_full_disk` | It waits for a smaller reserve. The fill and the checks are the same. |
| `…began_its_rejoin_before_the_upgrade…` | It waits for the same content. |
| Tests that call `fake::strand` | It keeps their fault what it was. `NoRoute.*` has the plain partition. |
| The lab's `== true`, drill export names, `Files::hand`, `detached=` | They follow the product's interface. |
| Known bugs W20, W29, R4b, R4c, S20 | They show what stays open. The fixed halves of W20, W29 and R4b have ordinary tests. |

### New tests that may fail now and then

| Test | The race | Edit |
|---|---|---|
| `test_a_trials_folder_with_no_stamp_is_not_taken`, with the link down | **The product's fault.** Only west-1 can say that the group is upgraded. If it takes over 1 s (`kPatience`), `Provenance::reason_to_wait` returns "", and the foreign folder is taken. | Leave the test. Have `Provenance` ask again while a node of its own site timed out, or list this as open (W5). |
| `test_a_copy_with_no_room_to_go_back…` | It promotes from west-1, which may lag when east-1 is killed. Empty staging can also mean that nothing has come yet. | Add `lab.wait_until_on_every_copy()` before `lab.kill("east-1")`. |
| `test_wide_damage_in_the_last_sync_stops_the_shard` | A checkpoint before the power cut makes the damage harmless. The older `test_bad_sector…` has this race too. | Take `pid = lab.members()["east-0"]["pid"]` before the write, and `os.kill(pid, signal.SIGSTOP)` just after it. |
| `test_withheld_return.py`, `start_old_source` | "fenced" counts only nodes that answered. With east-2 late, the single `rejoin` says "away or starting". | Also wait until no problem has both "mbx002" and "no fenced node", in the same status. |
| The same file, `attached_image` | `wait_until` catches only `AssertionError`, so a refused connection is not tried again. | Read inside `with suppress(nbd.Error, KeyError)`. |
| `test_an_old_folders_journal_is_not_replayed…` | If the snapshot comes after the checkpoint, it passes without testing anything. It does not fail. | None is needed for CI. |

Afterwards these edits were made as advised: the returned host's 35 s, `keep_out`, the test of R4k, and the four races in tests. The audit's checker regained its excuse for a
busy node, but still lets any fault excuse an unknown. `Provenance` waits 3 s for a node that took its call, where the advice was to ask again. `Stragglers` and `Starved` were not changed.

## The changes from 5fa821a to 992b5d0

By a helper who wrote none of them. It covers `5fa821a..992b5d0` on `next`, with tests that were added and changed again in that range. It is by
reading only: nothing was built or run, so no test was seen to fail, and no advised edit was tried. New simulator tests were not read for timing.

### Looser without cause

None of these is in the authors' notes.

| Test | What changed | Why it is looser | What would make it as strict |
|---|---|---|---|
| `DiskThatHangsWhileABacklogDrains.IsStoodInFor` (d3e4aba) | The disk hangs at the first byte shipped, not after 1 MiB. | The fault's moment moved in a commit about something else, with no reason given. No hang in mid-drain is tried. | Run both moments, and assert `own().backlog_bytes() > 0` at the hang. If the old one fails with a backlog, that is a bug. |
| `AdoptedNamesake.ShowsItsOwnContentThoughItsNodeMissedTheRemoval` (d3c740d) | Its node was stopped. In `IsRefusedByANodeThatStillServes…` it is cut off, and a refusal passes. | It is another fault, and that test passes while the wrong volume is served (N1). The stopped node has since got a test of its store alone (84137fa), with no standby. | Put the old test back beside the new one. If it fails, list it as open. |
| R4j, now `test_a_rebuilt_copy_regains_the_whole_image` | It had 20 s. It waits up to 60 s. | A longer limit. Its check of the data is stricter. | `timeout=20` |
| S3, now `Trails.AHostThatWasKilledInAnOutageCanDieInIt` | The host died 5 s after its restart. It now dies once it is mirrored, within 30 s. | It may stay alone six times as long. | Assert in that test that `restart()` takes under 5 s. |
| R4p and R4q, two tests in `known_bugs/test_wrong_answers.py` | Deleted with their fix. | Only the simulator (`Outsider.*`) has them now. Both were shown on real processes, and R4q is a race with a copy of 64 MiB. | Move both to `test_two_images.py` as they were, without `@shows`. |

### Looser, with cause

| Test | What changed | Cause |
|---|---|---|
| `TwoImagesOnASmallDisk.NoHostIsLeftBehindByACommit…` | The power is cut just after a commit. | The author traced the failure: a cut in flight held no backlog, and was rightly committed. That moment is no longer tried. |
| `Points.ATimeKeepsItsPoint…` | Replaced by a disabled test, which skips the first point. | It passed without its fix. W25 is open again, and the known bugs run the new one. |
| The lab with replication off, `test_postgresql_boots_…` | They make `never-replicated`. | The product now needs it with no etcd. `test_an_empty_disk_with_replication_off…` has the case without it. |
| `BadPaths.*ThinRoute` (862a3de; not in the authors' notes) | They are known bugs now, with the same load and limit, but no promotion at the end. | Their fix was undone, and S26 says so. Add the promotion when they come back. |
| Both `test_flipped_bit_in_a_…_journal…` | Two sectors are spoiled, not one. The demands are the same. | Parity now mends one (R4n). Only the store's own tests show that after a restart. |

### As strict

| Test | What changed |
|---|---|
| `Recovery.AnyFlippedBitInADurableRecordIsRefused` (a second reader was asked for) | Zeroing the log makes its premise true again. The last start, with no bit flipped, shows that the zeroes cause no refusal. `LastSyncOfSize` has the case with parity. |
| `kTimeToScrub` in `rot.cc` (a second reader was asked for) | It is a step of the wall clock, and no limit: the scrub gets no more time to run. One step back of over 1 h undid the old one. That this was seed 1064's cause was not seen. |
| The audit's P5, `test_what_a_strike_excuses` | Stricter than at `5fa821a`: only a strike of the standby or a reload excuses an unknown. The added empty `Harm` excuses nothing else. |
| `Door.*`, and E1's known bug | They demand a refusal where a stand-in was taken. The second question follows only another refusal. |
| R4l, now `SecondCopy.OneThatTheJournalHasPassed…` | It demands the catching up, and a restore that loses under 1 s. |
| S11, now `BadPaths.ASourceOfTwoNodesThatLoseEachOther`; R4n, now in `LastSyncOfSize` | A lower limit, held every second; more sectors. |
| `Stragglers.AHostThatShipsSlower…`, `Starved.GoesOnServingWhileItsOwnBurst…`, `Trails.*`, `WrongDisk.*` | Stricter: as the last review advised, or reworked so that the fault is reached. |
| `TwoImages.ACopyThatHasLostItsFile…`, `Lossy::lose_kept_cuts` | They keep the copy from healing, so the fault is what it was. |
| `test_in_use`, `test_history`, `test_restore`, `test_setup`, `test_released` | They wait for the event that was meant. The limits are the same. |
| `test_a_kept_cut_gives_a_volume_nothing…`, `Pledge.EndsIfNoPromotionFollows`, `NextRole` | They check more. |
| The sweep | About 1 seed in 12 gains a lasting fault, and the others draw as before. Forcing it overrides a forced leaving behind. |
| The fakes, `Vouchers.*`, `Runs.*`, fixtures and helpers, H7's known bug | New options whose defaults are as before, or the product's interface. H7 moved to real processes. |
| `test_a_volume_that_a_promotion_lost…`, `test_an_old_folder_at_a_fenced_site_waits_for_etcd` | Each has two forms. One keeps the old demands, and the other keeps the old set-up and demands the new behaviour. |
| `promote_to_the_past_and_lose_history` | A full pipe holds the command, still between its pledge and the rollback. The checks are the same. |
| `known_bugs/test_simulated.py` | Stricter. Until 3b33a07 it ran no scenario, so its earlier expected failures of those showed nothing. |

### New tests that may fail now and then

| Test | The race | Edit |
|---|---|---|
| `test_a_node_on_an_empty_disk_knows_the_public_marks…` | It promotes as soon as west-0 listens. `promote` does not wait for a shard that is starting. | Add `lab.wait_for_status("west", promotable=True)` before it. |
| `test_an_old_folder_that_nobody_can_judge…` | It waits for a replay. If the snapshot comes after the checkpoint, 2 s after the write, there is none. The other tests of an old journal then pass without testing anything. | Take east-0's pid first. Send SIGSTOP as soon as the write is applied, and `lab.resume` after the snapshot. |
| `test_a_watch_asks_the_other_site_shortly_before_each_sample` | The other site has 1.5 s to answer, and is not awaited. | Leave it unless it fails. If so, the sample should say that it does not know: mend that, not the wait. |
| `test_what_looks_like_a_mark_is_data…` | Nothing waits for the first copy of `archive`, which the promotion would withhold. Unlikely. | Add `lab.wait_for_status("west", unprotected_volumes=[])` before `fail_over`. |
| `test_a_site_from_a_backup_is_not_restored…`, reloaded | `restore --yes` runs as soon as west listens. If no node there gives its config in time, `check_nothing_is_left_out` passes. Unlikely. | Leave the test. That guard takes silence for consent, so check that the restore cannot go on once a node answers. |

### What was done about it

R4j's limit is 20 s again, R4p's and R4q's tests are back in `test_withheld_images.py`, and the races of the two tests of marks and of the old folder are closed as advised.
`DiskThatHangsWhileABacklogDrains` runs both moments now, and asserts a backlog at the hang. Both pass.
`AdoptedNamesake` and `Trails` are as strict again. The last section has those that are still looser.

## The changes after 992b5d0

Another reader found one of them looser: the oracle's base for a salvage (8ba7858) passed over marked blocks. It now applies only to an image with none, as advised.
The same reader would have `Rejoin.NoWriteIsMissing…` compare the restored image itself; it now compares the data volume.

`test_a_trials_folder_with_no_stamp_is_not_taken_while_the_nodes_are_silent` failed in a rehearsal. By the logs, its trial node was killed within half a second of
its start, so probably before it had stored a commit, and a folder with none is taken. It now waits for eight more cuts, and stops that node cleanly. The next section has its review.

## The changes after f0cbeae

By a helper who wrote none of them. It covers `f0cbeae..79620a9`, and the tests in f0cbeae and the four commits before it.
It is by reading only: nothing was built or run. Tests that were only added were not read for timing.

### Still looser

| Test | What changed | Verdict |
|---|---|---|
| H8b, now `SourceStatus.NeverTakesALink…` | The test on real processes is deleted, though it passed 3 of 3 runs with the fix. | It was not wrong. The scenario failed without the fix, but imitates the loss by blocking the link, so no test of H8b has real TCP. Move the old one to `test_status.py`, if it proves steady. |
| S29, now `BadPaths.ABusyHostThatLosesItsPeers…` | The simulator stands for real processes. The limit is 12 s, not 30, but the 18 MB/s on small journals are gone. | The old one depended on the machine's load. But no test has a far host with a backlog now, and heavy load [was not tried](../bugs/missed-patient-cut-is-not-retried.md) with one. |
| C1, now `CarryBack.AMix*` | A restore may give a mix, which `@stale` serves. `attach` must refuse it. | With cause: the fix is that refusal. The old scenario failed in its set-up. |
| W3b, now `UnreadableBlock.*` and a test in `Mending` | The block must read after mending, not at once. | With cause: the old rig had no mender. The content is now compared, after power cuts too. |
| S28, now in `test_withheld_return.py` | It uses `rejoin --without-node`, not a second `promote`. The kill comes once the shard serves, on a slower link. | With cause: the old remedy was not built. It also checks the data. |

`Auditor::read_drill` and the wait for the reserve in `test_the_whole_image_is_promoted_on_a_full_disk`, of the first review, were not changed in these commits.

### As strict

| Test | What changed |
|---|---|
| `test_a_trials_folder_…_while_the_nodes_are_silent` (f0cbeae) | The old one was wrong: it needs a stored commit, and did not wait for one. The demands are the same. Eight cuts are just the 200 ms of `kStoreDelay`, and the margin is the time that the commands take. So a failure is unlikely, but possible. If it comes, wait for the stored commit itself. |
| `test_resync_keeps_its_progress…` | The old one was wrong on a slow disk, where it wrote a quarter of what its bound assumes. The top-up stops at 32 MiB, below the 40 MB that were meant. |
| `Trails.AHostThatWasKilled…` | It must be mirrored 6 s after the kill. S3's test gave it 5 s after its first write, which itself waits 5 s. |
| `AdoptedNamesake.*`, `Rebirth.TheNewVolumeIsBlank…` | `reload` now refuses, so they spread the config past it, and keep every demand. The stopped node's test is back. |
| `DiskThatHangsWhileABacklogDrains`, `Rejoin.NoWriteIsMissing…`, N1 (now `MissedRemoval.*`) | Stricter. |
| S27, W41 | Ordinary tests now. S27's is unchanged. W41's demands the true wording, in the plan, and starts both nodes together. |
| S30, now in `test_carry_back.py` | Its wait for the rejoin had grown to 30 s, and is 15 s again (dd7b818). Its other checks are stricter. |
| `test_time_left_is_given_only_while…` | The old one was wrong: a passing stall rightly clears `slowest_shard`. It waits for a sample that has one, and demands the same of it. |
| W25, W34, W39 | The known bugs show what stays open. `UnevenPoints.*`, `Twins.*` and `CutMarks.*` have the old cases. |
| The simulator's console | It begins afresh on a narrower condition than the product's `Observer`, and the oracle still checks that answer. |
| The simulator's `attach` | It takes a mix, as it did before there was a refusal. So no sweep would see a needless refusal. |
| The oracle (8ba7858, f0cbeae) | The salvage's base needs an image with no mark, and a hole is filled only if just one content fits. |
| Helpers in `test_released.py`, `test_restore.py`, `CarryBack`, `BadPaths` and `UnreadableBlock`; `test_reconnect.py`, `alerts_test.yml` | The same steps and defaults. The last two have one more case each. |

## After that review

`test_a_site_that_began_its_rejoin_before_the_upgrade_sets_its_writes_aside` began that rejoin with today's command, which [now refuses](../bugs/rejoin-of-nodes-that-were-not-upgraded.md)
nodes of 0.1.0. It uses 0.1.0's command for that step. Its limits and checks are the same.
No second reader has answered for that change.

## With the comparer, the mover and reads on helpers

A second reader found each of these as strict as before, but for the last.

| Test | Why it changed |
|---|---|
| The harness | It waits for a settled group, in place of ten tests' own waits. |
| `test_sick_source[hung]`, `test_hung_disk` | They allow a stand-in if a standby logged that its disk was too slow for that shard. |
| `StalledSwitchover…` | It fails all four tries of a read, where there was one. |
| `GetsPastDataThatEndsInsideACell`, `AnOldDiskGetsOnlyWhatDiffers` | They demanded the old sizes of pieces. They check every byte, and exactly 4 KiB. |
| `FramesInFlight…` | It asked for the room of two records, and appended three. |
| `ReadsDuringATruncation…`, `Group::check_image` | A read of a volume is no longer answered inside the call. |
| `TheScrubIsAsFast…`, `APromotionTakesTheCopyWhoseHistoryIsSound` | They relied on a lucky draw, and on a point that only one copy had. |
| `KeepsWhatItSetAsideThough…` | It sampled the old content too late. |
| `SickDisk.OneThatLetsTheJournalFillUp…` | A longer limit was refused. The simulated hang now ends when the test lifts it. |
| `test_a_copy_that_has_lost_its_checksums…` | It runs `confirm`, which [a start with a standby node away](../bugs/w33-unconfirmed-source.md) now needs. |
| The oracle of marks | It excuses a struck block whose mark is kept out of place. **That is a little looser than the product,** as a stale file of such marks counts too. |

## With handovers, snapshots and rollback

It covers `ba243c1..511c2c1`. Each change was read by someone who did not write it. The verdicts are by reading only.

### Looser

| Test | What changed | Verdict |
|---|---|---|
| `SeldomAwake.*` (d628e6c) | Every pause between commits is timed against 1 s. The sampled lag, which had that limit, may be 2 s, and must end under 0.5 s. | With cause: the true peak is about 1.03 s, so the old test passed by the luck of its samples. |
| `test_move.py` (aefac36) | Its labs are on a tmpfs. On a disk that other labs stalled, 4 of 6 runs had failed: etcd timed out, or the heir's disk was slow. | It was changed after failures. The test inflicts neither fault, and the product rightly waits in both. Its faults, load and demands are the same, but only `test_mail_follows.py` now tests a handover on a real disk. |
| `PacedWriteback.WritesEachDirtyPageOnce…` (04265ef) | It no longer demands writes of at most 1 MiB. | The splitting moved from `writes_for` into `start`, where **no test checks the size of a step**. |
| The oracle of local copies | It excuses a copy that a stand-in filled with unanswered writes, which the owner then dropped. | With cause, and narrow: the copy must name no hash, and equal a dropped state. |
| `Oracle::last_server` | Nothing need be set aside by a node that had handed the shard over. | With cause, but if the heir had not served yet, it is demanded of nobody. That gap is [open](../bugs/open.md). |
| `Ownership::end_reign` (18b9ca1) | A promotion that overrules one of the same number is no handover. | With cause. It takes the heir's word that its epoch has no move. That the export names repeat there is [open](../bugs/open.md). |
| `Mayhem::mend` (b11e69c) | An old owner may stop for an old disk. | With cause, and narrow: only if that shard was handed over and the site's etcd was rolled back. |

### As strict

| Test | Why it changed |
|---|---|
| `Window.TheDeposedSiteRejoinsAPast…`, `test_a_switchover_discards…` | They demanded that a change of role erases the points. Now exactly the undone ones must go, and the rest must read right. |
| `damage_a_layer`, `Recorder.LetsTheApplierGoOn…`, `View.NeverShows…` | They follow the undo log: damage is put where a point needs it, and a read error fails the recorder. |
| The simulator's auditor and `check_view` | They also read snapshots, and after a change of epoch. Stricter. |
| The simulator's clients | They follow a new owner, and `Ownership` judges the old one. A write may tear from 252 KiB, which is the product's true limit. |
| The simulated operator | A restore after a promotion has the 90 s of any chore, as it may wait its old 30 s for a stand-in. It agrees to no restore of a source that it has given up, and moves shards home if `reload` asks for that. |
| `HandoverFaults.AnOwnerStartsOnTheWord…` (8ae696b) | Its set-up waits 4 s, until the whole site is confirmed. |
| `move` in `test_move.py` (daf49d0) | It waits until a handover is possible. `Move.WaitsForANodeThatHasJustStarted…` has the move straight after a start. |
| `test_local_copies.py` (d902f79) | It tests a restore, which an automatic handover could overtake. `move_after` is now an hour. |
| `test_full_disk_is_reported…`, `test_a_standby_that_was_away…` (3962504) | A node that has just started is not promotable until it has read etcd. The first status with no problem of etcd must be. |
| `test_dovecot_follows…` (bbe66bd) | It gained a rollback, whose two volumes add two recoveries to the exact count. |
| The demo's test, the page's test, `test_upgrade.py` | They check more. The demo has 2 healthy seconds, not 5, and 12 with a lost host. The upgrade runs with local copies, unless it begins on another build. |

### After that review

`test_a_promoted_site_does_not_finish_saving_for_the_history` failed. It healed the disk after the promotion, and demanded that the save was dropped all the same.
Points now outlast a promotion, and end only if clients wait for them. So the disk stays slow during the writes, and `status` must name the loss. The load and the bound of 512 MiB
are the same: three runs wrote 92 to 108 MiB. It fails if the points are never given up. A second reader accepted it.

## Before release 0.2.0

Read by a model that wrote none of these changes. It read the diffs, and ran none of these tests. No limit, load or seed changed.

| Test | Change | As strict? |
|---|---|---|
| The simulated operator | It makes `trust-this-disk`, reloads when `status` asks, and stops an engine's newer volumes too. | With cause, and narrow. It vouches only where the product asks for that, a standby disk was harmed, no disk has an image and the shard began on its own disk. |
| The simulator's reader of disks | It ends at the last frame, and finds no cut on a local copy. | It finds fewer cuts. That is stricter where a cut must be held, and excuses a `restore` only for what recovery drops too. |
| `Oracle::expect_going_back` | Of several contents that fit an image with holes, it takes the promoted cut's. | Yes: exactly one must remain. |
| `Oracle::expect_going_back_to` | A lost block in the last commit is read as a mark, not as a failure. | With cause: a mark where no fault struck is now reported. |
| `SiteStatus`, `Judge`, `SickMachine` | They follow problems' codes and fields. | Yes: the same cases, and the last two demand more. |
| `test_config.py` | `reload --dry-run` must exit with 2. | Yes: that is the new behaviour, and the text is still checked. |
| `test_runbook.py`, now `test_procedures.py` | It follows the new pages. | Every check of an outcome stays, and more procedures run. The step for a full disk is gone. |

## A link that drops large packets

`test_a_link_that_drops_large_packets_is_a_problem_at_every_look` needs channels that are answered and carry no batch. Nodes now [get past its fault](../bugs/t-bad-paths.md)
with small packets, so it drops those too once a connection is greeted. Its assertions are unchanged.

## Two set-ups that raced

| Test | What changed | Why |
|---|---|---|
| `test_the_benchmark_of_operations_checks_every_step` | The benchmark deletes the source's `disputed` files after its repair, as the runbook says. | It trusts a damaged file. If the source compared it before `verify` did, the switchover rightly refused. |
| `test_it_is_not_attached_though_that_release_has_deleted_its_undo` | The set-up repeats 0.2.0's `snapshot delete` until no snapshot is left. | That release can refuse just after a promotion. |

Neither changes a check.

## More set-ups that raced

No check, limit, load or seed changed. The lead, who did not write these, has read each, and found the checks as strict as before.

| Test | What changed | Why |
|---|---|---|
| Three in `test_restore.py` that begin with a site from a backup | The set-up is repeated if a node took the later config. | [It rightly may](../bugs/set-ups-that-raced.md), and the checks need the old one. |
| `test_backlog_and_half_filled_staging_open_whole` | The host is killed again if it left a cut half shipped. | [0.1.0 then stages nothing](../bugs/set-ups-that-raced.md). |
| `test_rejoin_sends_only_what_either_site_changed` | The link is cut once the source has heard of the last commit. | Otherwise it meets [N97](../bugs/rejoin-resends-an-unheard-commit.md) by chance. That bug stays open, and its own test shows it every time. |
| `test_durability.py`, `test_opening.py`, `test_lost_file_and_added_host.py` | Their waits for an export go on if the connection is refused. | By reading: libnbd's error ended the wait at its first try. A failed read is still a failure. |

## A second reader for four changes

By reading, by someone who wrote none of them.

| Test | Verdict |
|---|---|
| `TailRecovery.TakesBackNoRecord…` | As strict. The refusal is checked as before. The old last step assumed that the second tail reaches the seal. If none does, the new one fails. |
| The benchmark's dispute (47901455) | As strict. The files go only after the repair and a clean `verify`, which is the runbook's step. |
| `test_it_is_not_attached_though_that_release…` (47901455) | As strict. It now also demands that no snapshot is left. |
| `needless_stand_ins` (df728840) | Looser, with cause, and narrow: a standby node must have logged that it refused that very shard. A false verdict of starvation there would pass, as a false "disk is slow" already did. |
| `StaleClients.*` (3556f69d) | Stricter for the product: the frozen owner must now give no answer. Looser for the oracle: the injected answer skips `Ownership::pester`, so no test shows that its requests can catch a real stale owner. |

## A first copy that had begun to cross

`test_a_site_rejoins_though_a_new_shards_second_copy_is_dead` failed once, under a first form of [the wait at the end of a reload](../bugs/reload-returns-before-the-standby.md).
It demanded that a whole file is set aside, and so assumed that none of it had crossed. What both sites have is rightly not set aside. It now demands that of all but the beginning
that the promoted image has, and that the file ends equal to that image. With 3 s added before the disaster, that beginning was 256 to 512 KiB. The lead has read it, and agrees.

## A second reader for the oracle

By reading, by someone who wrote none of [those mends](../bugs/seeds-from-95000001.md). None has to be taken back.

| Change | Verdict |
|---|---|
| A volume added after a parting | Nothing promises that a cut holds a later volume. But the old check met the very state that causes N141, so **random seeds no longer show that open bug**. Only its scenario does. It also does not ask that the volume came after the cut, only that no disk showed its shard there. Look at it again when N141 is fixed. |
| A withheld volume that status calls unprotected | Follows from the manual: a failover withholds such a volume. A disk must still hold that cut, and only its content goes unjudged. |
| A promoted volume that no client read before a rollback | Wider than its reason. Any content of the epoch before passes, not only the promoted cut's, also in cuts after the rollback, and it is left out of the check of order. That could hide a stale copy, but only of a part that nobody read first. It should ask for the promoted content. |
| A second refusal after etcd forgets a handover | Sound: a refused name loses nothing, and the checks of owners and contents are unchanged. The excuse does not expire, so one needless renaming of that database could pass later in the run. |
| A shard that stops as old with a sound disk | Looser too, and narrow: it needs a shard that the promoted cut lacked and that never served, or both a lost tail and an etcd that went back. |
| The last promotion is tried again after a disk was replaced | As strict. A broken promise of the first try still fails the run. |

`test_a_removed_host_that_is_cut_off_takes_no_write`, a test of an open bug, now removes its host with `--without-last-writes`, as N104's fix demands for one that is cut off.
Its check is unchanged. The lead has read it, and agrees.

The set-ups of `test_freeing_what_status_asks_for_is_enough…` and `test_a_restore_calls_no_older_image_the_promoted_one` now [wait for what they assumed](../bugs/set-ups-that-raced.md). No check changed.
Someone who did not write them found both tests wrong before, and as strict now. The second keeps a narrow race, if the copy has yet to store its very first image.
