# Open bugs, worst first

Tests are in [tests/known_bugs](../../tests/known_bugs/README.md), where CI expects each to fail. A name in CamelCase is a scenario of the simulator,
and the others are pytest's. Ids with K were known when 0.2.0 was released, and testers found those with N since. The numbers in this folder's file names are older, and unrelated.
"By reading" means that nobody has seen it happen. A bug that the manual calls a limit or an assumption is listed all the same.

## Lost data and wrong answers

| Id | Bug | Test |
|---|---|---|
| N149 | Where clients write, as on a promoted site, [a full disk](full-disk-ends-a-snapshot.md) still ends the oldest named snapshot on that copy, even a locked one, since writes may not wait for it. | None: it is the chosen trade |
| K26 | Under a plain name, [a dead client's delayed write](../decisions/who-may-write.md) can still land through a proxy, if its successor is behind one too, has only read or has left. The node cannot tell, and `@exclusive` ends it. | None: no fix can exist |
| K16 | [Another group's folder](shard-of-another-group-is-promoted.md) passes if nobody who answers contradicts it: one from before the upgrade, or a promoted trial's beside an empty etcd. | `test_a_promoted_trials_folder_is_not_taken_beside_an_empty_etcd` |
| K10 | A site's only machine, or a host that was told `confirm`, [answers unnoted](../decisions/receipts.md), so a reset to a disk snapshot loses its writes. A site's only node can lose 3 s. | None: no fix can exist |
| N153 | A deposed source can still be [confirmed by a standby that has forgotten](w33-unconfirmed-source.md), through an old disk beside an emptied etcd. | `AnOldDiskAndAnEmptiedEtcdConfirmNoDeposedSource` |
| N193 | [A handover by `confirm`](holes-beside-the-vote.md) rests on one vote. If the heir then dies and etcd is put back, the other two voters let the old owner serve without the heir's writes. | `AHandoverOnOneVoteOutlastsItsHeirAndABackupOfEtcd` |
| K18 | [Two clock faults that cancel](w32-clock-faults-that-cancel.md) within one cut break the order. No fix can exist. | `test_clock_faults_that_cancel_break_no_order`, whose seeds show it only on some commits |
| K17 | `restore --yes` and `rollback` [keep other databases' writes](w35-restore-and-dependent-writes.md) that depended on the lost ones. No fix can exist. | `test_a_rollback_keeps_the_order_across_databases` |

## Suspected loss or wrong data

| Id | Bug | Test |
|---|---|---|
| N93, N96 | [Three failures](seeds-from-95000001.md) whose seeds or builds were not recorded, so they cannot be replayed: twice "cut N is committed, but no disk holds it" in a rejoin, and an abort in `store/applier.cc`. | None |
| N114 | [Two seeds](seeds-from-93000001.md) `--with rollback remove-host add-host` failed: 1044, by reading through the oracle's fault, and 1054, which never ended. Neither was replayed. | None: seeds move with the code |

## False reports

| Id | Bug | Test |
|---|---|---|
| K64 | `exports` may give [a refused name](reload-leaves-a-copy-behind.md) just after a lossy restore, if the source's etcd is silent too. It warns of that. | None: it is the chosen trade |

## Security

| Id | Bug | Test |
|---|---|---|
| K31 | [Any node's key](k31-any-nodes-key-writes-etcd.md) can write its site's etcd, even once it is revoked: stall or falsify commits, cause a handover, or cancel a switchover. | `test_a_nodes_key_cannot_delete_its_sites_records` |
| K30 | [The key of marks](one-file-of-mark-keys.md#what-is-left-of-k30) follows from `ca.crt` in a group that ran format 2, or has a node with no `marks.secret`. Crafted content then makes a write fail. | `test_a_group_that_had_no_secret_takes_any_write` |
| K32 | A node that has no config yet, or an empty disk, still believes [an unsigned epoch](e01-a-nodes-key-began-an-epoch.md). | None yet |
| N202 | A [revoked node](revoked-node-never-hears.md) that the command cannot reach answers alone for the seconds until it reads that in etcd. A site's only node may never hear of it. | None |
| K33 | A reader under a volume's plain name that is killed [ends a TCP engine](../decisions/who-may-write.md) which then overwrites what it read. `@exclusive` ends that. | None yet |

## Mail is down

| Id | Bug | Test |
|---|---|---|
| N78 | `move`, `switchover` and `rollback` [stop databases, and then wait](commands-stop-mail-without-etcd.md), if the source's etcd fails just after they have tried it. | `test_a_switchover_is_cancelled_though_the_sources_etcd_has_failed_since` |
| N122 | After both sites restart, as in an upgrade, [all mail waits for `confirm`](waits-that-the-site-cannot-end.md) if one of two standby nodes is dead. | `test_a_source_serves_after_a_restart_with_a_dead_standby_node` |
| N36 | A superblock that was [copied with reflinks](journal-shares-its-blocks.md) stops its shard while no block at all is free. | `test_a_shard_outlasts_a_full_disk_after_its_superblock_was_copied` |
| N59 | A source node's first start after the upgrade [fails on a full XFS](no-start-on-a-full-xfs.md). | `test_an_upgraded_source_node_starts_on_a_full_xfs` |
| N38 | [A dead host's shard](dead-hosts-bar-outlasts-its-reason.md) is never handed over if 0.2.0 wrote its bar. | None yet |
| K35 | By reading, a reload that removes a shard [waits on the loop](u06-role-changes-block-the-loop.md) for its store's jobs. A copy that takes an adopted file reads a folder there. All the node's shards wait, for ever on a hung disk. | `test_a_copy_takes_an_adopted_file_off_the_loop` |
| K37 | With the link down, writes wait for `confirm` after the whole site restarts. That must stay: it may have been deposed. | None: no fix can exist |
| K36 | A host's requests wait if both its mirrors and the source's etcd are down, even while the link is up. | `test_a_host_writes_without_its_mirrors_and_etcd` |
| K63 | There is no handover in a site of two nodes while the link is down or behind. | None yet |
| K44 | A node's crash within [the freeze of a growth](growth-hangs-the-mapper.md) gives that kernel device errors instead of a pause. | `test_a_device_waits_through_a_crash_as_it_grows` |
| K43 | A node that 0.1.0 started on an empty disk, and that was stopped at once, [waits for the file that its log names](upgrade-with-a-lost-disk.md) after the upgrade, and is not called lost. | `test_a_disk_that_was_lost_just_before_the_upgrade_is_called_lost` |
| K42 | [Sixty hosts that start on four cores](g08-redial-storm.md) take over 2 min. | `test_sixty_hosts_start_on_four_cores` |
| N179 | A source that restarts as a whole can [need `confirm`](w33-unconfirmed-source.md) for no reason, if the standby's etcd has just restarted and one of its nodes holds no shard. | `test_a_source_restarts_unaided_just_after_the_standbys_etcd` |
| N184 | If etcd is put back to a key that an earlier run of the same disk wrote, the shard [takes that for a rival's](own-key-passes-for-a-rival.md), and starts again. Requests under way fail. | `test_a_shard_takes_no_key_of_its_own_earlier_run_for_a_rivals` |
| N185 | A node that is paused as it starts can run out of patience with a peer that starts in the same instant, and stop a shard until it is restarted. It was seen in one seed. | None yet |
| N188 | In one seed, a client lost its volume just after a third `rollback` had ended with "nothing was changed". It is not traced. | None: seeds move with the code |
| N192 | Seed 57002177 `--with moves` stalls a request in a site of two, after etcd went back, with the other node's disk hung and the link down. It may be [the vote's price](../decisions/votes.md), and is not traced. | None: seeds move with the code |
| N203 | If etcd forgets a seal at a promoted site, and the owner then loses power while its only neighbour is down, it starts without the sealed tail. Its second copy has that, so the shard stops as old and needs `restore`. | None yet: seed 7400023 of e546d8ea |
| N228 | If etcd has forgotten a handover that was under way when an owner lost its disk, [a restored shard can go to its heir](seeds-from-11000001.md), which stops as old. A second `restore` mends it. | None yet: seed 11004448 of f3c5b82c `--with moves` |
| N266 | On a busy machine, a lost host's mail is [back after over 7 s](two-timed-misses.md), above all if it was the leader and went silent. | `test_a_lost_hosts_mail_is_back_in_seven_seconds`, `test_it_takes_no_longer_without_the_standby`, which may fail |
| N206 | In one starved run of `test_a_host_that_is_very_far…`, a node's process ended with no log line. Twelve more runs did not repeat it. | None |
| N211 | [Three alarms](../reviews/promise-check-of-0.3.0.md) on starved machines are not traced: a mapped device whose read never succeeded after a crash in a growth, split databases that stayed down for 20 s after a handover at a promoted site, and an export that was refused after random kills and moves. None recurred in [a second check](../reviews/promise-check-with-healing.md#the-three-alarms-of-n211). | None |
| N197 | In an upgrade from 0.2.1 with local copies, the first source host serves nothing until a second of its voters is upgraded. It used to serve at once. | `test_nodes_upgrade_one_at_a_time_under_load`, an ordinary test that now expects the wait |
| N189 | A page of the log of checksums that is damaged in both twins costs that copy its checksums for those volumes, and repairing them is very slow. | None yet |

## A command hangs or fails

| Id | Bug | Test |
|---|---|---|
| K49 | [A trim larger than the standby's free space](r04k-whole-image-on-a-full-disk.md) still holds up a promotion if only parted databases are left behind. | `test_a_trim_of_a_parted_database_holds_no_promotion_up` |
| N83 | With one standby copy, [a promoted site cannot roll back](promoted-site-cannot-roll-back.md) a served database until the rejoin. | `test_a_promoted_site_with_one_copy_rolls_back` |
| N138 | After a switchover, `rollback` is refused past [a volume that 0.2.0 added](rollback-past-an-older-addition.md). | `test_a_volume_that_an_earlier_release_added_bars_no_rollback` |
| K41 | `promote` can choose [a copy whose device hangs](promote-picks-hung-volumes.md) while nothing is to be written to it. | `test_no_shard_is_promoted_on_an_idle_device_that_hangs` |
| K45 | [`restore`](g10-restore-under-moving-cuts.md) waits 30 to 75 s for a cut that cannot come, for a detached shard or while a stand-in needs `confirm`. By reading, it gives up if commits keep moving. Without `--yes` it waits 5 s if the stand-in is stuck. | `test_the_restore_of_a_detached_shard_awaits_no_cut`, `test_a_restore_awaits_no_cut_while_the_stand_in_needs_a_word` |
| N180 | A promoted site refuses `rollback` while its second copy has [a trusted volume](../reviews/attacks-on-trusted-copies.md) that was never compared. By reading, that lasts until the rejoin. The fix of N71 brought this. | `test_a_promoted_site_rolls_back_beside_a_trusted_volume_of_its_second_copy` |
| N176 | If the source dies in a reload that adds a shard, `salvage` later exits 1 for good, awaiting writes that this shard never took. It was seen twice. | None yet |
| N207 | A copy that is moved off a dead host amid a rejoin never finishes its salvage. Nothing is deleted, and `status` says so. | `DepartedCopy.*`, ordinary tests that it keeps the writes |
| N173 | It does not build on Debian 13. | None yet |

## The recovery point stands still

| Id | Bug | Test |
|---|---|---|
| K46 | By reading, [a thin route](t-bad-paths.md) goes unnoticed while the shard only compares. A tester once saw one stay while no other shard wrote. | None yet |
| K47 | A host that is [over 0.6 s from its leader](t-bad-paths.md), or starved besides, can hold the whole image back. So can one of two that is far from the other but not from etcd. `status` does not name a path that loses large packets. | `test_a_far_host_of_two_holds_no_image_back` |
| N267 | A busy host that is parted from its peers [stayed left behind](two-timed-misses.md) until the lag passed 30 s, once. | `test_a_busy_host_without_its_peers_keeps_the_lag_under_30_s`, which may fail |
| K48 | A host still holds the whole image back if it [writes more](r04m-slow-shipper.md) than one core compresses, or than its disk reads of a backlog. | `test_a_host_that_ships_slowly_at_any_priority_holds_no_image_back` |
| K50 | [A growth that neither standby copy can follow](h07-volume-too-large.md) stops its shard from shipping. `reload` refuses it unless both copies are away. A volume that was too large is copied only once both have room. | `test_a_growth_that_no_standby_can_follow_stalls_no_other_volume` |
| K51 | Nothing commits while either site's etcd has no majority. | `test_cuts_commit_without_the_standbys_etcd` |
| K52 | A host that dies with no mirrors stalls the whole image, which no fix can change. But a shard also [has none for a while](no-mirrors-after-a-change-of-volumes.md) after its volumes change. | `test_a_dead_host_with_no_mirrors_holds_no_image_back`, `AShardKeepsItsMirrorsWhenAVolumeGrows` |
| K54 | A lag of 20 s beside [uneven standby syncs](s01-uneven-standby-syncs.md), and one beside [a starved leader](g09-starved-leader.md), were each seen once and not repeated. | None |
| N167 | A standby with a history took [24,800 cold pages a second](../measurements/where-the-time-goes.md) in one run, and the aim is 30,000. On a disk of 5 ms whose cache is squeezed it [fell to 1,100](../decisions/checksum-buffers.md). By reading, one on block devices no longer stages in a rush. | None yet |
| N191 | Without local copies, a silent host or leader of the source stops cuts for 3.3 s. With them it is [1.4 to 2.0 s](../decisions/vouching-mirrors.md). | None yet |
| K56 | If the standby is promoted before it hears of a volume's removal, the old owner's copy [does not protect that volume](t-lost-rebirth.md) after the rejoin. `status` says so. | `test_a_rejoin_protects_a_volume_that_its_config_lacked` |
| N140 | If a reload to `source_copies = 1` meets a handover and the standby then restarts, it [refuses the heir](seeds-from-95000001.md) until that is reloaded back. | `AHandoverOutlastsTheEndOfLocalCopiesAndARestartOfTheStandby` |

## Other broken promises

| Id | Bug | Test |
|---|---|---|
| N97 | A rejoin [sends again](rejoin-resends-an-unheard-commit.md) what the standby committed just before the link was cut. | `test_a_rejoin_does_not_send_an_unheard_commit_again` |
| K58 | Writes pause for over 2 ms beside a trim of 1 GiB, [a write of 32 MiB](h12-large-write.md) or another host's failure. A patient cut holds them for up to 0.5 s, whatever `cut_hold_limit` says. | `test_a_large_write_holds_no_other_reply`, which a busy machine fails too |
| K57, K62 | At the peak, replication [adds over 1 ms](../../docs/performance.md) to a write's p99. On a busy machine, a burst's lag was above its target. | `test_replication_adds_at_most_a_millisecond`, at a small size |
| N196 | With 72 nodes on 32 cores, the peak gives a write [a p99 of 35 to 51 ms](../measurements/rounds-and-hedging-together.md), and cuts hold writes for up to 15 ms. | None: see the benchmark |
| N208 | With disks of 5 ms, an unmirrored source's [median write takes 65 to 95 ms](../decisions/checksum-buffers.md). | None: see the benchmark |
| N209 | On ext4, [reserving first writes](no-space-with-room-left.md) raised the p99 of scattered overwrites in a lab from about 10 ms to about 25. The cause is not known. | None: see the benchmark |
| N210 | On sixty machines with a round trip of 4 ms, [the busiest host](../measurements/where-the-time-goes.md) falls seconds behind at the peak, since its client keeps only 64 writes in flight. | None: it takes separate machines |
| N260 | At 13,500 writes a second, a write's p99.9 is [1.7 ms worse](../measurements/where-the-time-goes.md) than in 0.2.1. The cause is not known. | None: see the benchmark |
| N261 | On one machine of 32 cores the peak has [no room to spare](../measurements/where-the-time-goes.md). When other tenants take some, writes and the lag fall up to 28 s behind. | None: see the benchmark |
| N262 | A source on cold volumes held 20,000 pages a second on ext4, but [its slowest write took 2.8 s](../measurements/where-the-time-goes.md#release-030), where the aim is 0.1. It is not traced. | None: see the benchmark |
| N263 | A move at the source raises other hosts' p99 on a shared disk from 2 ms to [23 to 43 ms](../decisions/fill-pace.md), which is more than without pacing. | None: see the benchmark |
| K60 | [A rollback's room](../decisions/rollback.md) is not set aside. If something else fills the disk, the standby waits. | `test_no_other_program_takes_the_room_of_a_rollback` |
| K40 | [A promotion that was killed](refused-promotion-stops-the-history.md) leaves the history without new points for ten minutes. | `AKilledPromotionDoesNotStopTheHistory` |
| N159 | A promoted site [makes no point or snapshot](promoted-site-keeps-no-past.md) of a shard whose second copy is down. | None yet |
| N162 | A copy that an earlier release or `target_copies = 1` gave up keeps its disk, and nothing names it. | None yet |
| K22 | With `source_copies = 1`, [a rebuilt source node](source-snapshot-on-one-copy.md) regains no second copies of snapshots or points. `status` warns of it. | `RegainedAtASource.NotByACopyThatIsNotFedAndTheStatusSaysSo`, an ordinary test of the warning |
| N245 | [Healing leaves out](../decisions/healing.md#what-is-left) a shard whose two standby copies are both gone, a node that answers with a failed disk, and the third voters of a site of two. | None yet |

## Gaps in the tests

| Id | Gap |
|---|---|
| K70 | Random simulated runs [missed the removal](../reviews/attacks-on-the-handover.md) of three of eight rules of a handover, and were not tried against them again. |
| K67 | No 20,000 seeds have run on this release: [2,700](seeds-from-11000001.md) ran, 700 of them with healing, and four failed. Seed 204 `--with healing` left the simulated operator stuck on an earlier build, and is not traced. [Seeds 128, 9000818 and 5005495](seeds-from-71000001.md) moved before their cause was confirmed. |
| K68 | `test_move.py` runs on an ext4 whose device is in memory, since 4 of 6 runs failed on a disk that other labs stalled. |
| K72 | [Looser than they were](../reviews/changed-tests.md): `SeldomAwake.*`, and `test_mail_follows.py`, which no longer has a returning node end its engines. `test_a_copy_with_no_room_to_go_back…` now has one standby node alive. `test_cuts_commit_past_a_sick_node` also excuses a stand-in after a starved standby node's refusal. No test shows that `Ownership::pester` catches a real stale owner. |
| K71 | [On a crowded machine](tests-on-a-crowded-machine.md), `test_a_half_restored_partner_stays_closed…` failed once, and was not traced. `SlowDisk.EndsADrillOnlyIf…` and `OvertakenReload.ThatWasStoredTooLate…` depend on their seeds. |
| K75 | Looser than they were: the simulator skips its check of a disaster beside a standby node that cannot run and an etcd that has restarted, and its check of recovery if everything has forgotten the last promotion. No test has a slow unmirrored host that asks its peers for receipts, or shows that a repair mends a point. `restore-backup`, freezes and writes of over a quarter of the journal are in no random run. etcd 3.5 was not tried. |
| K76 | [Ten tests are looser](../reviews/changed-with-the-vote.md) since the lane, the new cut and the vote. One steps round a turn just after the start that gets no point of the history. |
| K78 | Only runs `--with caps` have a bandwidth cap, and no random run uses keys, limits, locks or rounds. [Five tests are looser](../reviews/promise-check-of-0.3.0.md#tests-that-changed). |
| K79 | The lab of 16 hosts that heals three times, `tests/hosts/long_healing.py`, is not in CI. On real processes CI holds a lost host's outage only to 14 s: see N266. The simulator expects [two more kinds of refusal](seeds-from-11000001.md) than it did. |
| K73 | CI's sanitizers leave out the system tests, and the six folders that test whole simulated groups. The restore's fuzzer has had only 600 random inputs, and none from libFuzzer. A run of CI with nothing cached has not been shown to fit 25 min. |
| K74 | No tester has tried a history larger than memory, a scrub of days, or versions that are mixed within a site. [Testers' leads](leads.md) were not followed. |
