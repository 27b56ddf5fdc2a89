# Open bugs, worst first

Tests are in [tests/known_bugs](../../tests/known_bugs/README.md), where CI expects each to fail. A name in CamelCase is in `scenarios.cc`,
and the others are pytest's. Ids with K were known when 0.2.0 was released, and testers found those with N since. The numbers in this folder's file names are older, and unrelated.
"By reading" means that nobody has seen it happen. A bug that the manual calls a limit or an assumption is listed all the same.

## Lost data and wrong answers

| Id | Bug | Test |
|---|---|---|
| N5, N6 | An unmirrored host that is cut off still answers after it was [replaced](replaced-host-answers.md) or [removed](removed-host-serves-on.md), and those writes are lost. The commands only take the operator's word that it is off. | `test_a_removed_host_that_is_cut_off_takes_no_write` |
| N94 | [A dispute that 0.2.0 found](dispute-from-before-the-upgrade.md) clears when its files are deleted, though the standby stays wrong. | `test_a_dispute_from_before_the_upgrade_is_settled` |
| K16 | [Another group's folder](shard-of-another-group-is-promoted.md) still passes if it was copied in before the upgrade, or while etcd is silent or empty. The other copy keeps the group's data. | None |
| N71 | `trust-volume` on [a copy that does not serve](trusted-volume-goes-back-at-a-move.md) starts no comparison until it does, so its content can be served. | None |
| K19 | [A second promotion](promotion-repeats-on-an-empty-etcd.md) can still drop what the first answered, if etcd is restored from a backup made just before it and every node that knows is down. | `test_a_promotion_is_not_repeated_on_a_backup_of_etcd` |
| K5 | If etcd [forgets a handover](forgotten-handover-and-a-changed-heir.md), and then also that the old owner served again, `confirm` of the heir sets those later writes aside. While the heir is away the shard waits, and only the log says why. | None |
| N4 | [An inner page of checksums](checkpoint-gives-up-a-checksum-page.md) with several wrong bits, or unreadable for a minute, is still lost. So are the writes below it that a backlog holds by reference. | None |
| N10 | By reading, if a rollback [dies between two hosts](second-rollback-takes-no-undo.md) of one database, one volume serves. The next run takes its new writes back, and no undo snapshot has them. | None |
| N12 | By reading, if a whole handover falls within [the reload that adopts a volume](adopted-volume-of-a-moved-shard.md), the heir can serve its own file. The other node keeps the data. | None |
| K15 | A shard that 0.2.0 detached [has no note of its last commit](detached-shards-cut-forgotten.md), so it can be promoted on its older copy. | None |
| N92 | A stale standby node that [refills an empty etcd](stale-node-undoes-a-detach.md) undoes a detach, so a plain `promote` takes its old whole image. | `test_a_detach_outlasts_an_empty_etcd` |
| K10 | An unmirrored host that is [reset to a disk snapshot](w29-disk-from-the-last-moment.md) serves without all writes since it last reached another machine. No complete fix is known. | `test_an_old_disk_is_noticed_after_an_outage_of_etcd_and_the_link` |
| K26 | [A dead client's delayed write](w20-dead-clients-write.md) lands over its successor's, through a proxy that ends at the Unix socket. | `test_a_write_that_a_proxy_has_delayed_does_not_replace_a_later_one` |
| N81 | [A reload of the history's settings](reload-ends-a-drill.md) discards a drill's writes, unasked. | `test_a_drill_keeps_its_writes_through_a_reload` |
| N80 | So does [a restore at the source](restore-ends-a-drill.md), and `drill status` lists no problem. | `test_a_drill_outlasts_a_restore_or_says_why_not` |
| N82 | With a standby node cut off, [a second drill starts](second-drill-beside-a-written-one.md), and ends part of one that was written to. | `test_no_second_drill_starts_beside_one_that_was_written_to` |
| N89 | [A move from a stopped node](move-from-a-stopped-node.md) leaves the engine and its mounts running on the old host. | `test_a_database_that_is_moved_from_a_stopped_node_stops_there` |
| K18 | [Two clock faults that cancel](w32-clock-faults-that-cancel.md) within one cut break the order. No check of clocks can tell. | `test_clock_faults_that_cancel_break_no_order`, whose seeds show it only on some commits |
| K17 | `restore --yes` and `rollback` [keep other databases' writes](w35-restore-and-dependent-writes.md) that depended on the lost ones. No fix can exist. | `test_a_rollback_keeps_the_order_across_databases` |
| K25 | [A cut can tear](t-cut-tears-a-block.md) an unanswered request: a write of over a quarter of the journal, or an unaligned trim or zeroing of over 1 MiB. | `test_no_cut_tears_a_large_write` |

## Suspected loss or wrong data

| Id | Bug | Test |
|---|---|---|
| N60 | PostgreSQL on nbdfuse was damaged in 3 of 3 runs when its log's host lost power and its data's host ran on. With `restart_after_crash = off`, in 0 of 12. It may replay log from its cache. Mapped devices were not tried. | None |
| N68 | On 0.2.0, 13 of 3,000 seeds fail `--with moves`, and none is traced. In six an old owner answers after the new one, in 91002233 by 3.5 s. 91001221 loses a change that was shown. | None: seeds move with the code |
| N93 | Two seeds failed while this release's fixes were made, with "cut N is committed, but no disk holds it", both in a rejoin. On another build, seed 313 ended with unmended blocks after a file was swapped. None is traced. | None: seeds move with the code |
| N96 | A seed with moves aborted in `store/applier.cc`, before [a like abort](rejoin-erases-a-local-copy.md) was fixed. That both had one cause is not confirmed. | None |
| K12 | By reading, a `switchover --cancel` that [stalls](w06-stalled-switchover.md) can let writes go on in a later switchover, which loses them and says so only afterwards. | None |
| N62 | By reading, `attach`, `detach`, `quiesce` and `freeze` name no epoch, so a stalled `attach` can serve content that nobody saw. | None |
| N63 | By reading: a rollback can name the wrong undo snapshot; a point can pass for whole though it lacks a removed volume, or held a withheld mix; a carry-back can follow a null pointer after SIGTERM. | None |
| N64 | After a new certificate authority, an old site is not fenced, though it took no write. By reading, a salvage does not know an heir that was confirmed with the link down. | None |
| K20 | In the simulator, a cut passes a host's answered writes on [a stale seal](r04b-seal-broken-unseen.md), after etcd went back and the operator ran `confirm`. | None |
| K21 | In the simulator, [a lone host that was frozen](r04c-frozen-lone-host.md) understates the lag. | None |
| K23 | By reading, a repair by `verify` changes existing snapshots, and [a backup](../changed-blocks.md) may get that block a night late. A drill at a past time shows a volume at its present size. | None |
| K28 | By reading: [a mark](r01-mark-replaces-good-copy.md) for a block whose checksum is lost too replaces a good copy, which is only kept aside; a comparison from the source does not keep adopted blocks; an upgrade drops what format 2 kept of writes that cut a mark. | None |
| K3 | A node still [replaces a file of mark keys](read-error-passes-for-no-config.md) that it cannot read. | None |
| K29 | By reading, if only unreachable nodes know that [a volume's file was moved](t-moved-volume-served-blank.md), a new one is made, and reads fail until it is mended. | None |
| K27 | [Two loop devices on one file](w12-one-file-two-volumes.md) are taken for two volumes. | `test_two_loop_devices_on_one_file_are_refused` |

## False reports

| Id | Bug | Test |
|---|---|---|
| K24 | `verify` does not read local copies, so rot there outlasts it. | `test_verify_finds_rot_in_a_local_copy` |
| N20 | Damage in a local copy reaches neither `status` nor the metrics. | `test_damage_in_a_local_copy_is_reported` |
| N55 | A mirror with a full disk still counts. One lost host is then not handed over, and the whole image stalls. | `test_a_full_mirror_bars_no_handover_that_status_promised` |
| N21 | `status` promises a handover, and a third failure within 10 minutes gets none. | `test_a_third_lost_host_is_handed_over_if_status_said_so` |
| N98 | `can_hand_over` is true [before an heir has mirrors](handover-promised-before-mirrors.md), when only a `move` would work. | `test_an_heir_that_dies_at_once_is_handed_over_if_status_said_so` |
| N22 | A backup of a stalled standby gets today's date, and exits 0. | `test_a_stale_backup_is_not_dated_today` |
| N23 | Losing the first rack silences the site's alerts. | `test_alerts_fire_with_the_first_rack_lost` |
| N24 | With the whole source dead, the standby lists no database as down. | `test_the_standby_does_not_call_a_dead_sources_databases_served` |
| N25 | A database on two hosts starts on each with half its volumes, and `/serves` answers 200 on both. | `test_a_database_on_two_hosts_is_not_claimed_by_both` |
| N26 | `exports` exits 0 with wrong URIs while a node is down. It and `config` exit 0 when their output is lost. `--json` prints nothing if standard error is full. | `test_exports_lists_no_wrong_uri_while_a_node_is_down`, `test_a_command_whose_output_is_lost_fails` |
| N56 | `status` is clean with 10 days left on the operator's certificate, or on a node's after a failed renewal. | `test_status_warns_of_the_operators_certificate`, `test_a_failed_renewal_does_not_end_the_warning` |
| N27 | `doctor` passes a host by its outdated file, not by the config that the group runs on. | `test_doctor_checks_the_config_that_the_group_runs_on` |

## Security

| Id | Bug | Test |
|---|---|---|
| K31 | Any node's key can write its site's etcd: stall or falsify commits, cause a handover, or make a fenced site rejoin. | `test_a_nodes_key_cannot_delete_its_sites_records` |
| N57 | `limit` takes the key of another group under the same authority. | `test_another_groups_operator_cannot_limit_the_link` |
| K30 | [The key of marks](w40-data-like-a-mark.md#the-key-was-no-secret-l19) follows from `ca.crt` in a group that ran format 2, and on a node that has or could store no `marks.secret`. Crafted content then makes a write fail. | `test_a_group_that_had_no_secret_takes_any_write` |
| K33 | Any reader under a volume's plain name ends the engine's TCP connection. | `test_a_reader_leaves_the_engine_connected` |
| K32 | By reading, a returning host does not check the records that it takes back from a neighbour, and [an unsigned epoch](e01-a-nodes-key-began-an-epoch.md) counts if two nodes claim it. | None |
| K34 | By reading, up to 4,096 [callers with no key](e03-idle-callers.md) can each hold TLS state for 10 s. | None |

## Mail is down

| Id | Bug | Test |
|---|---|---|
| N78 | `move`, `switchover` and `rollback` [stop databases, and then wait](commands-stop-mail-without-etcd.md) for a source's etcd that takes no writes. | `test_a_command_that_etcd_blocks_stops_no_database` |
| N95 | At a site that 0.2.0 promoted, the upgrade [refuses the plain export name](upgrade-refuses-a-name-in-use.md) that clients may use. | `test_an_upgrade_keeps_the_name_that_a_client_uses` |
| N30 | From about 400 checks a node, HAProxy swamps its HTTP port, so no mail follows a promotion. | `test_a_node_answers_two_proxies_checks_of_each_database` |
| N34 | A trim on a device that cannot zero stops the shard's writes for 23 s. | `test_a_trim_of_a_plain_device_stops_no_other_volume` |
| N36 | With a journal that shares its blocks, as after `cp -a` on XFS, a full disk fails writes and bars a promotion. | `test_a_journal_that_was_copied_fails_no_write_on_a_full_disk` |
| N59 | A source node cannot start on a full XFS. | `test_a_source_node_starts_on_a_full_xfs` |
| N37 | `reload` removes a host that serves another's shard, and strands that shard. | `test_a_reload_does_not_remove_the_host_of_a_moved_shard` |
| N66 | `reload` takes a new address for a running node without `--yes`, and nobody can then reach it. | `test_a_running_node_does_not_get_a_new_address_unasked` |
| N38 | A dead host's shard is never handed over if a volume was removed meanwhile, or if the host died before a rejoin. | `test_a_shard_that_lost_a_volume_while_its_host_was_dead_is_handed_over`, `test_a_host_that_died_before_the_rejoin_is_handed_over_after_it` |
| N39 | The mapper leaves a database on a dead mount if it starts while the engine stops. It keeps its node's old address. With one target masked, it starts others that were stopped. | `test_a_database_comes_back_after_its_mapper_restarts`, `test_devices_answer_after_their_node_has_changed_its_address`, `test_a_stopped_database_stays_so_beside_a_masked_one` |
| N87 | [`systemctl isolate`](isolate-stops-the-engines.md) stops the engines for good. | `test_dovecot_outlasts_a_change_of_target` |
| N40 | qemu's writes fail when a node is stopped in a reload or rollback, and within the `reconnect-delay` that the manual advises. | `test_qemu_rides_through_a_restart_during_a_reload`, `test_qemu_rides_through_a_restart_that_is_shorter_than_its_delay` |
| N84 | After a rollback, [the old client's refused write](refused-write-ends-the-next-engine.md) ends the new engine's TCP connection. | `test_a_refused_write_leaves_the_next_engine_connected` |
| N85 | On a host with the mapper and udev, [a growth](growth-under-udev-ends-an-engine.md) ends an engine's TCP connection. | None but K33's |
| N42 | A shard that a reload adds does not serve: with local copies and no link, or under a name that was used before. | `test_a_new_shard_serves_while_the_standby_is_down`, `test_a_shard_that_is_added_again_serves` |
| K35 | [A change of role](u06-role-changes-block-the-loop.md) reads files on the loop, and waits there for a job. All the node's shards wait, for ever on a hung disk. | `NoChangeOfRoleUsesTheDiskOnTheLoop` |
| K37 | With the link down, writes wait for `confirm` after a shard restarts with its local copy away, and just after a handover. So they do after the whole site restarts, which must stay: it may have been deposed. | `test_a_restarted_shard_writes_without_the_link_and_its_local_copy` |
| K36 | A host's requests wait if both its mirrors and the source's etcd are down, even while the link is up. | `test_a_host_writes_without_its_mirrors_and_etcd` |
| K63 | There is no handover while the link is down or has a backlog, or before a rejoin ends. No third copy is made. | `test_a_dead_hosts_shard_is_handed_over_without_the_link` |
| K44 | By reading, a node's crash within [the freeze of a growth](growth-hangs-the-mapper.md) gives that kernel device errors instead of a pause. | None |
| K43 | In the simulator, a host that is [detached before it has ever run](../attacks-on-recovery.md#fresh-seeds) waits for a `reload`, and only its log says so. Two [upgrades with a lost disk](upgrade-with-a-lost-disk.md) wait likewise. | None |
| K42 | [Sixty hosts that start on four cores](g08-redial-storm.md) take over 2 min. | None |
| K39 | By reading, a serving shard halts on a machine that has used up `fs.aio-max-nr`. Two tries did no harm. | None |

## A command hangs or fails

| Id | Bug | Test |
|---|---|---|
| K49 | While a host is left behind, [a trim larger than the standby's free space](r04k-whole-image-on-a-full-disk.md) leaves the whole image unpromotable. | `test_a_trim_larger_than_the_free_space_leaves_the_whole_image_promotable` |
| N79 | After `promote --at`, [one bad block](one-bad-block-ends-the-salvage.md) makes `salvage` export nothing of its shard. | `test_one_bad_block_costs_a_salvage_only_that_block` |
| N41 | A backup hangs when its standby host goes silent, and bars all later ones. A chain of 115 cannot be opened. | `test_a_backup_ends_when_its_standby_host_crashes`, `test_a_long_chain_of_backups_can_be_extended` |
| N65 | With one source host left behind, no database is backed up. | `test_other_databases_are_backed_up_while_a_host_is_left_behind` |
| N53 | The backup's timer fails after a switchover, and skips a night each spring. Seen once each: timers for both sites make each other fail, and the HAProxy example does not start if a name does not resolve. | `test_the_timers_command_works_after_a_switchover`, `test_the_timer_fires_when_summer_time_begins` |
| N90 | One full or hung standby disk makes [a good backup exit 1](sick-copy-fails-a-good-backup.md). | `test_a_backup_that_is_whole_exits_with_0` |
| N83 | [A promoted site cannot roll back](promoted-site-cannot-roll-back.md) a served database until the rejoin. | `test_a_promoted_site_rolls_back_to_its_own_snapshot` |
| N45 | `rejoin` waits for ever once its site is the source. By reading, one starting shard silences its node's orders. | `test_a_rejoin_ends_when_its_site_is_promoted` |
| N29 | Despite [its fix](hung-standby-disk-hangs-going-back.md), one hung standby disk held `promote --at` and `rollback` for over 30 s. Whether they end later is not known. A drill and `snapshot exports` prefer a hung home too. | `test_going_back_does_without_a_hung_standby_disk` |
| N8 | If the standby has no image, `restore` [does not use a local copy](restore-blanks-a-local-copy.md) that is in the middle of a comparison. What it overwrites there is set aside. | None |
| K8 | In an interrupted rollback, a shard that has finished lets the target snapshot expire while another still needs it. | None |
| N32 | A lossy `restore` is [refused during a rollback](rollback-meets-restore-and-reload.md) on a shard that it must take back too. | None |
| K40 | By reading, a history that is destroyed after [its pledge](refused-promotion-stops-the-history.md) to `promote --at` stops the shard for good. A failed promotion does not give its pledge back. | None |
| K41 | By reading, `promote` can choose [a copy whose device hangs](promote-picks-hung-volumes.md) while nothing is to be written to it. | None |
| K45 | By reading, `restore` gives up if four local copies fail in turn, or if [commits keep moving](g10-restore-under-moving-cuts.md). In the simulator, that of a detached shard can wait 30 s in vain. | None |

## The recovery point stands still

| Id | Bug | Test |
|---|---|---|
| N75 | [Under a cap](cap-starves-a-quiet-shard.md), a large write and then a small one stop it for over 35 s, with no fault. | `test_a_quiet_shard_ships_under_a_cap` |
| N76 | With [14 shards on a host](many-tails-fill-the-mirror.md), 4 MiB of backlog a shard ends the mirrors, so one lost host stops the whole image. | `test_a_host_with_many_shards_stays_mirrored` |
| N58 | A certificate file that cannot be loaded cuts a running node off from etcd, and `status` blames etcd. | `test_a_running_node_keeps_its_last_good_certificate_for_etcd` |
| K46 | One machine with [a thin route](t-bad-paths.md) to the other site holds the whole image back, or all commits if its backlog trickles. `status` does not name such a standby node. | `AStandbyNodeWithAThinRouteHoldsNoImageBack`, `AHostWithAThinRouteHoldsNoImageBack`, `AHostWhoseBacklogTricklesOverAThinRouteTakesAnother` |
| K47 | A host that loses large packets on every path, or is over 250 ms from its leader, holds the whole image back. | `test_a_host_that_loses_large_packets_holds_no_image_back`, `test_a_host_that_is_very_far_from_its_leader_is_part_of_a_cut` |
| K48 | So does a host that [ships slower than it writes](r04m-slow-shipper.md). | `AHostThatShipsSlowerThanItWritesHoldsNoImageBack` |
| K50 | [A volume that neither standby copy can hold](h07-volume-too-large.md) stops its whole shard from shipping. | `test_a_volume_that_no_standby_can_hold_stalls_no_other` |
| K51 | Nothing commits while either site's etcd has no majority. | `test_cuts_commit_without_the_standbys_etcd` |
| K52 | A host that dies with no mirrors stalls the whole image, which no fix can change. But a shard also has none for a while after its volumes change. | `test_a_dead_host_with_no_mirrors_holds_no_image_back` |
| N67 | A host whose network flaps held the whole image for 43 s, in 1 of 4 runs. On 0.2.0, seed 90003761 ends with a lost disk that is never restored. | None |
| K53 | In about 1 of 5 [runs](../backlog-runs.md), a link that flaps during a resync sends the source to the other copy each time, and progress inside a large cycle is lost. | None |
| K54 | Stalls that were not traced: an unmirrored host 30 ms from its leader with a read every 8 ms (32 s), [a starved leader](g09-starved-leader.md), [uneven standby syncs](s01-uneven-standby-syncs.md) (20 s), and a leader on a slow network (60 s). | None |
| K56 | By reading, a copy that [replaces a volume's file](t-lost-rebirth.md) late does not protect it until the next epoch, and [a hung source disk](t-hung-disk-is-not-stood-in-for.md) is noticed only at the next write. | None |
| K55 | In the simulator, an added volume's first copy [waits 5 s](../attacks-on-the-handover.md#tests-that-flipped-with-timing) for each 128 KiB with a block that no copy has. | None |

## Other broken promises

| Id | Bug | Test |
|---|---|---|
| N48 | A reload without `--yes` gives up every local copy, if its file lacks `source_copies`. | `test_giving_up_the_local_copies_needs_yes` |
| N43 | The manual's change of path is not taken for an adopted volume. | `test_an_adopted_volume_takes_a_new_path` |
| K22 | [A rebuilt standby copy](rebuilt-copy-lacks-its-snapshots.md) regains neither points nor lists of changes. `status` warns of the points. | None |
| N69 | On a slow standby disk, a drill of a kept point exits 0, and then fails a read and refuses clients. It showed in 6 of 27 runs, and was not traced. | None |
| N88 | The mapper [deletes the links](mapper-deletes-lvm-links.md) of an LVM volume group named `tidemark`. | `test_the_mapper_spares_a_link_to_another_kind_of_device` |
| N50 | After one etcd host has changed its address, the runbook cannot replace another: `certs renew` leaves `etcd.env` as it was. | `test_a_renewed_bundle_has_each_etcd_members_address` |
| N77 | [A dead host's backlog](stand-in-ignores-the-cap.md) crosses the link at 70 times the cap. | `test_a_dead_hosts_backlog_keeps_to_the_cap` |
| N51 | An empty etcd silently lifts `tidemark limit`. | `test_an_empty_etcd_keeps_the_limit` |
| N52 | A config between 1.5 and 4 MiB can never be applied. | `test_a_large_config_is_applied_or_refused_by_a_dry_run` |
| N70 | Freeing the space that `status` asks for is not enough, and it asks again. | `test_the_space_that_status_asks_for_is_enough` |
| N97 | A rejoin [sends again](rejoin-resends-an-unheard-commit.md) what the standby committed just before the link was cut. | None |
| N99 | A node that [cannot read its stored config](read-error-passes-for-no-config.md) is only silent in `status`. Its log alone names the error. | None |
| N44 | After a large trim and a kill, a few MB stall the recovery point. | `test_a_large_trim_and_a_kill_leave_a_small_backlog` |
| N49 | On a full disk, a source copies its whole journal into memory. | `test_a_full_disk_does_not_put_the_journal_in_memory` |
| N86 | After a growth or a trim, [an incremental backup](incremental-backup-reads-holes.md) reads all the empty space. | `test_an_incremental_backup_is_no_slower_than_a_full_one` |
| K58 | Writes pause for over 2 ms beside a trim of 1 GiB, [a write of 32 MiB](h12-large-write.md) or another host's failure. A patient cut holds them for up to 0.5 s, whatever `cut_hold_limit` says. | `test_a_large_write_holds_no_other_reply`, which a busy machine fails too |
| K57, K62 | At the peak, replication [adds over 1 ms](../../docs/performance.md) to a write's p99. On a busy machine, a burst's lag was above its target. | `test_replication_adds_at_most_a_millisecond`, at a small size |
| K11 | An old owner that was [frozen with its clocks](frozen-owner-answers-stale-reads.md) can still answer a flush, though no read. | None |
| K60 | By reading, [a rollback's room](../rollback.md) is judged before the engines have stopped, and is not set aside. If the disk fills, the standby waits. | None |
| K64 | In the simulator, a config [overtakes a slow `reload`](reload-leaves-a-copy-behind.md), and leaves a copy behind for a second. Just after a lossy restore, `exports` may give a refused name. | None |
| K65 | A source node ignores cores that its cpuset gains, and leaves a narrower `taskset`. | None |
| N54 | The manual is wrong, silent or at odds with itself in over 20 places. It does not say to move the data to a new `data_dir`, to update the other copies of the config after a reload, or how to rebuild a site on new hosts. Its pages disagree on a full disk, on handovers in a backlog and on the longest pause. | None |

## Gaps in the tests

| Id | Gap |
|---|---|
| K70 | Random simulated runs [missed the removal](../attacks-on-the-handover.md) of three of eight rules of a handover. With rollbacks, 3 of 300 seeds failed. In one, two copies seemed to differ, which is not traced. |
| K69 | [The oracle](../changed-tests.md) takes the product's word for a point's shards, sees writes only after widening, and excuses stale files of marks. The lab's checker takes the product's word for what is withheld. |
| K67 | Ten of [20,000 seeds](seeds-from-71000001.md) failed by the simulator's own faults, and no sweep of that size has run since. Seeds 128, 9000818 and 5005495 moved before their cause was confirmed. The simulated operator does not take three ways out that the product names. |
| K68 | `test_move.py` runs on tmpfs, since 4 of 6 runs failed on a disk. Only `test_mail_follows.py` has a handover on a real disk. |
| K72 | [Looser than they were](../changed-tests.md): `SeldomAwake.*`, `PacedWriteback…`, `Stragglers…`, `Starved.*` and the runbook's test. Two fixes lost their tests on real processes. |
| N101 | The oracle excuses an attached database that a cut lacks for the rest of its epoch, where only cuts from before the attach need that. |
| N100 | The test of restoring an added volume in `restore_from_copies_test.cc` no longer writes after the reload, nor checks a block far into the file. |
| K71 | [On a crowded machine](tests-on-a-crowded-machine.md), `test_leader_on_a_slow_network_gives_up_the_lead` failed 3 of 8 runs, and `test_cuts_commit_past_a_sick_node[hung-…]` 5 of 6. Once each: `test_backlog_and_half_filled_staging_open_whole`, `test_a_database_is_carried_back_to_a_site…` and `test_a_half_restored_partner_stays_closed…`. |
| K73 | The restore's service has no fuzzer. CI runs the thread sanitizer on three folders, and no other sanitizer. |
| K74 | No tester has tried snapshots of large volumes, a history larger than memory, `--keep`, the data path on block devices, a scrub of days, a switchover with an older node, or racks at a promoted site. |
