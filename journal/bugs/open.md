# Open bugs, worst first

Tests are in [tests/known_bugs](../../tests/known_bugs/README.md), where CI expects each to fail. A name in CamelCase is in `scenarios.cc`,
and the others are pytest's. Ids with K were known when 0.2.0 was released, and testers found those with N since. The numbers in this folder's file names are older, and unrelated.
"By reading" means that nobody has seen it happen. A bug that the manual calls a limit or an assumption is listed all the same.

## Lost data and wrong answers

| Id | Bug | Test |
|---|---|---|
| N5, N6 | An unmirrored host that is cut off still answers after it was [replaced](replaced-host-answers.md) or [removed](removed-host-serves-on.md), and those writes are lost. The commands only take the operator's word that it is off. | `test_a_removed_host_that_is_cut_off_takes_no_write` |
| K16 | [Another group's folder](shard-of-another-group-is-promoted.md) still passes if it was copied in before the upgrade, or while etcd is silent or empty. The other copy keeps the group's data. | None |
| N71 | A switchover does not wait for the comparison that [`trust-volume`](trusted-volume-goes-back-at-a-move.md) on a standby copy starts, so that copy's content can be served. | None |
| K19 | [A second promotion](promotion-repeats-on-an-empty-etcd.md) can still drop what the first answered, if etcd is restored from a backup made just before it and every node that knows is down. A fix barred ordinary failovers, and was undone. | `test_a_promotion_is_not_repeated_on_a_backup_of_etcd` |
| K5 | If etcd [forgets a handover](forgotten-handover-and-a-changed-heir.md), and then also that the old owner served again, `confirm` of the heir sets those later writes aside. While the heir is away the shard waits, and only the log says why. | None |
| N4 | [A page of checksums](checkpoint-gives-up-a-checksum-page.md) is still lost if what lies below it is damaged too, or cannot tell its versions apart. So are the writes below it that a backlog holds by reference. | None |
| N12 | By reading, if a whole handover falls within [the reload that adopts a volume](adopted-volume-of-a-moved-shard.md), the heir can serve its own file. The other node keeps the data. | None |
| N92 | After an empty etcd, a shard that was [detached while it served](stale-node-undoes-a-detach.md) must be detached again. | None |
| N104 | A host that is stopped with a backlog, and then [removed](removed-shard-awaits-nothing.md), leaves files that lack answered writes. | `test_a_stopped_host_is_not_removed_with_stale_files` |
| N105 | The snapshots of [half a rollback that 0.2.0 promoted](promoted-half-rollback-of-0.2.0.md) can be deleted, and `attach` then serves the mix. By reading, so it does while the copies that have them are silent. | None |
| N109 | [A local copy](local-copy-waits-for-the-link.md) gets an added volume's adopted content only as fast as the link, so one lost disk can lose it. | `test_a_local_copy_need_not_wait_for_the_link` |
| N110 | A source node that missed the reload which [added a shard](cuts-outrun-a-new-shard.md) to a database can ship cuts before the standby knows of that shard. | None |
| K10 | An unmirrored host that is [reset to a disk snapshot](w29-disk-from-the-last-moment.md) serves without all writes since it last reached another machine. No complete fix is known. | `test_an_old_disk_is_noticed_after_an_outage_of_etcd_and_the_link` |
| K26 | [A dead client's delayed write](w20-dead-clients-write.md) lands over its successor's, through a proxy that ends at the Unix socket. A fix ended sound programs' connections, and was undone. | `test_a_write_that_a_proxy_has_delayed_does_not_replace_a_later_one` |
| N80 | [A restore](restore-ends-a-drill.md) that undoes a growth ends a drill. `drill status` says why, but the plan does not. | None |
| N82 | [A second drill starts](second-drill-beside-a-written-one.md) if one standby node is cut off and the other restarts. It ends nothing of the first. | `test_no_second_drill_starts_after_the_other_copy_restarts` |
| K18 | [Two clock faults that cancel](w32-clock-faults-that-cancel.md) within one cut break the order. No check of clocks can tell. | `test_clock_faults_that_cancel_break_no_order`, whose seeds show it only on some commits |
| K17 | `restore --yes` and `rollback` [keep other databases' writes](w35-restore-and-dependent-writes.md) that depended on the lost ones. No fix can exist. | `test_a_rollback_keeps_the_order_across_databases` |
| K25 | [A cut can tear](t-cut-tears-a-block.md) an unanswered write of over a quarter of the journal while it waits for a full disk. | `test_no_cut_tears_a_write_that_waits_for_a_full_disk` |

## Suspected loss or wrong data

| Id | Bug | Test |
|---|---|---|
| N68 | On 0.2.0, 13 of 3,000 seeds fail `--with moves`. A failure like five of them has since been traced and fixed, but none of these has. In six an old owner answers after the new one, in 91002233 by 3.5 s. 91001221 loses a change that was shown. | None: seeds move with the code |
| N93 | Two seeds failed while this release's fixes were made, with "cut N is committed, but no disk holds it", both in a rejoin. On another build, seed 313 ended with unmended blocks after a file was swapped. None is traced. | None: seeds move with the code |
| N96 | A seed with moves aborted in `store/applier.cc`, before [a like abort](rejoin-erases-a-local-copy.md) was fixed. That both had one cause is not confirmed. | None |
| N63 | A point still passes for whole [though it lacks a removed volume](point-lacks-a-removed-volume.md) in a drill, or if 0.2.0 removed that. | None |
| N114 | [Two seeds](seeds-from-93000001.md) failed beside a rollback: 93000075 `--with moves`, and 1044 `--with rollback remove-host add-host`. By reading, the oracle is wrong in both, which is not confirmed. Seed 1054 with the latter never ends. | None: seeds move with the code |
| K20 | By reading, a cut passes a host's answered writes on [a stale seal](r04b-seal-broken-unseen.md), if etcd went back and the running peers did not read it meanwhile. | None |
| K23 | [A repair by `verify`](repair-changes-snapshots.md) changes existing snapshots. A fix let a rollback bring the damage back, and was undone. | `test_a_repair_changes_no_snapshot` |
| K21 | In the simulator, [a lone host that was frozen](r04c-frozen-lone-host.md) understates the lag. | None |

## False reports

| Id | Bug | Test |
|---|---|---|
| K24 | `verify` needs a standby, so before a rejoin a promoted site's [second copies](local-copies-go-unchecked.md) are only scrubbed. | None |
| N113 | A failover can put a database's two shards [on two hosts](n25-split-database-on-both-hosts.md). Neither claims it, and `status` calls it served. | `test_a_database_that_no_host_claims_is_listed_as_unserved` |
| N116 | [The `limit` of 0.2.0](n51-n57-limit-lives-only-in-etcd.md) exits 0 against upgraded nodes, and does nothing. | `test_an_old_limit_works_or_fails` |
| N107 | `attach` calls a carry-back that 0.2.0 left interrupted "half rolled back", and does not name the way out, another `rejoin`. | None |

## Security

| Id | Bug | Test |
|---|---|---|
| K31 | [Any node's key](k31-any-nodes-key-writes-etcd.md) can write its site's etcd: stall or falsify commits, cause a handover, or cancel a switchover. | `test_a_nodes_key_cannot_delete_its_sites_records` |
| K30 | [The key of marks](one-file-of-mark-keys.md#what-is-left-of-k30) follows from `ca.crt` in a group that ran format 2, or has a node with no `marks.secret`. Crafted content then makes a write fail. | `test_a_group_that_had_no_secret_takes_any_write` |
| K33 | A reader under a volume's plain name ends the engine's TCP connection, unless it has left with `DISC` by then. | `test_a_connected_reader_leaves_the_engine_connected` |
| K32 | By reading, [an unsigned epoch](e01-a-nodes-key-began-an-epoch.md) counts if two nodes claim it. | None |

## Mail is down

| Id | Bug | Test |
|---|---|---|
| N78 | `move`, `switchover` and `rollback` [stop databases, and then wait](commands-stop-mail-without-etcd.md), if the source's etcd fails just after they have tried it. | None |
| N120 | After a failback, a rollback of an unmirrored shard takes its database down and cannot end. | None |
| N121 | A new volume is withheld if the last promotion withheld a removed one of its name. | None |
| N122 | An upgrade stops all mail until `confirm` if one of two standby nodes is dead. | None |
| N36 | With a journal that was [copied with reflinks](journal-shares-its-blocks.md) while its node ran, a full disk fails writes. | `test_a_journal_that_was_copied_in_use_fails_no_write` |
| N59 | A source node [cannot start on a full XFS](no-start-on-a-full-xfs.md). | `test_a_source_node_starts_on_a_full_xfs` |
| N38 | [A dead host's shard](dead-hosts-bar-outlasts-its-reason.md) is never handed over if the host died before a rejoin with `start_unconfirmed`, in a switchover that was then cancelled, or with a bar that 0.2.0 wrote. | `test_a_host_that_may_start_unconfirmed_is_handed_over_after_the_rejoin` |
| N85 | On a host with the mapper and udev, [a growth](growth-under-udev-ends-an-engine.md) ends an engine's TCP connection. | None but K33's |
| K35 | [A change of role](u06-role-changes-block-the-loop.md) reads files on the loop, and waits there for a job. All the node's shards wait, for ever on a hung disk. By reading, `Reserve::release` syncs there too. | `NoChangeOfRoleUsesTheDiskOnTheLoop` |
| K37 | With the link down, writes wait for `confirm` after a shard restarts with its local copy away, and just after a handover. So they do after the whole site restarts, which must stay: it may have been deposed. | `test_a_restarted_shard_writes_without_the_link_and_its_local_copy` |
| K36 | A host's requests wait if both its mirrors and the source's etcd are down, even while the link is up. | `test_a_host_writes_without_its_mirrors_and_etcd` |
| K63 | There is no handover while the link is down or has a backlog, or before a rejoin ends. No third copy is made. | `test_a_dead_hosts_shard_is_handed_over_without_the_link` |
| K44 | A node's crash within [the freeze of a growth](growth-hangs-the-mapper.md) gives that kernel device errors instead of a pause. | `test_a_device_waits_through_a_crash_as_it_grows` |
| K43 | In the simulator, a host that is [detached before it has ever run](../attacks-on-recovery.md#fresh-seeds) waits for a `reload`, and only its log says so. Two [upgrades with a lost disk](upgrade-with-a-lost-disk.md) wait likewise. | None |
| K42 | [Sixty hosts that start on four cores](g08-redial-storm.md) take over 2 min. | `test_sixty_hosts_start_on_four_cores` |

## A command hangs or fails

| Id | Bug | Test |
|---|---|---|
| K49 | [A trim larger than the standby's free space](r04k-whole-image-on-a-full-disk.md) still holds up a promotion if only parted databases are left behind, or if it came before a restart. | None |
| N83 | With one standby copy, [a promoted site cannot roll back](promoted-site-cannot-roll-back.md) a served database until the rejoin. | None |
| N45 | By reading, `switchover --cancel` [waits for a starting shard](rejoin-never-ends.md). | None |
| N29 | [One hung standby disk](hung-standby-disk-hangs-going-back.md) holds a promotion for 20 s. A drill starts on a hung copy if its shard has no other. | `test_no_drill_starts_where_every_copy_hangs` |
| N8 | If the standby has no image, `restore` [does not use a local copy](restore-blanks-a-local-copy.md) that is in the middle of a comparison. What it overwrites there is set aside. | None |
| K8 | In an [interrupted rollback](split-rollback.md), a shard that has finished lets the undo snapshot expire after its 7 days. | None |
| N32 | A lossy `restore` is [refused during a rollback](rollback-meets-restore-and-reload.md) on a shard that it must take back too. | None |
| K40 | By reading, a failed promotion does not give [its pledge](refused-promotion-stops-the-history.md) back. | None |
| K41 | By reading, `promote` can choose [a copy whose device hangs](promote-picks-hung-volumes.md) while nothing is to be written to it. | None |
| K45 | By reading, `restore` gives up if four local copies fail in turn, or if [commits keep moving](g10-restore-under-moving-cuts.md). In the simulator, that of a detached shard can wait 30 s in vain. | None |

## The recovery point stands still

| Id | Bug | Test |
|---|---|---|
| K46 | One machine with [a thin route](t-bad-paths.md) to the other site holds the whole image back, or all commits if its backlog trickles. `status` does not name such a standby node. | `AStandbyNodeWithAThinRouteHoldsNoImageBack`, `AHostWithAThinRouteHoldsNoImageBack`, `AHostWhoseBacklogTricklesOverAThinRouteTakesAnother` |
| K47 | A host that loses large packets on every path, or is over 250 ms from its leader, holds the whole image back. | `test_a_host_that_loses_large_packets_holds_no_image_back`, `test_a_host_that_is_very_far_from_its_leader_is_part_of_a_cut` |
| K48 | So does a host that [ships slower than it writes](r04m-slow-shipper.md). | `AHostThatShipsSlowerThanItWritesHoldsNoImageBack` |
| K50 | [A volume that neither standby copy can hold](h07-volume-too-large.md) stops its whole shard from shipping. | `test_a_volume_that_no_standby_can_hold_stalls_no_other` |
| K51 | Nothing commits while either site's etcd has no majority. | `test_cuts_commit_without_the_standbys_etcd` |
| N118 | A busy host that has [lost its peers](missed-patient-cut-is-not-retried.md), but not the link, puts the whole image over 30 s behind. | `test_a_busy_host_without_its_peers_keeps_the_lag_under_30_s` |
| K52 | A host that dies with no mirrors stalls the whole image, which no fix can change. But a shard also has none for a while after its volumes change. | `test_a_dead_host_with_no_mirrors_holds_no_image_back` |
| N67 | A host whose network flaps held the whole image for 43 s, in 1 of 4 runs. On 0.2.0, seed 90003761 ends with a lost disk that is never restored. | None |
| K53 | In about 1 of 5 [runs](../backlog-runs.md), a link that flaps during a resync sends the source to the other copy each time, and progress inside a large cycle is lost. | None |
| K54 | Stalls that were not traced: an unmirrored host 30 ms from its leader with a read every 8 ms (32 s), [a starved leader](g09-starved-leader.md), [uneven standby syncs](s01-uneven-standby-syncs.md) (20 s), and a leader on a slow network (60 s). | None |
| K56 | By reading, a copy that [replaces a volume's file](t-lost-rebirth.md) late does not protect it until the next epoch, and [a hung source disk](t-hung-disk-is-not-stood-in-for.md) is noticed only at the next write. | None |
| K55 | In the simulator, an added volume's first copy [waits 5 s](../attacks-on-the-handover.md#tests-that-flipped-with-timing) for each 128 KiB with a block that no copy has. | None |

## Other broken promises

| Id | Bug | Test |
|---|---|---|
| K22 | [A rebuilt standby copy](rebuilt-copy-lacks-its-snapshots.md) regains no points. With `source_copies = 1`, [a rebuilt source node](source-snapshot-on-one-copy.md) regains no second copies of snapshots. `status` warns of both. | None |
| N97 | A rejoin [sends again](rejoin-resends-an-unheard-commit.md) what the standby committed just before the link was cut. | `test_a_rejoin_does_not_send_an_unheard_commit_again` |
| N49 | On a full disk, a source copies its whole journal into memory. | `test_a_full_disk_does_not_put_the_journal_in_memory` |
| N86 | After a large trim, [an incremental backup](incremental-backup-reads-holes.md) is slower than a full one, though it reads no holes. | `test_an_incremental_backup_is_no_slower_than_a_full_one` |
| N117 | By reading, a zeroing with `NO_HOLE` [leaves a hole](t-cut-tears-a-block.md) of up to 128 KiB around another connection's write. | None |
| K58 | Writes pause for over 2 ms beside a trim of 1 GiB, [a write of 32 MiB](h12-large-write.md) or another host's failure. A patient cut holds them for up to 0.5 s, whatever `cut_hold_limit` says. | `test_a_large_write_holds_no_other_reply`, which a busy machine fails too |
| K57, K62 | At the peak, replication [adds over 1 ms](../../docs/performance.md) to a write's p99. On a busy machine, a burst's lag was above its target. | `test_replication_adds_at_most_a_millisecond`, at a small size |
| K11 | An old owner that was [frozen with its clocks](frozen-owner-answers-stale-reads.md) can still answer a flush, though no read. | None |
| K60 | By reading, [a rollback's room](../rollback.md) is judged before the engines have stopped, and is not set aside. If the disk fills, the standby waits. | None |
| K64 | In the simulator, a config [overtakes a slow `reload`](reload-leaves-a-copy-behind.md), and leaves a copy behind for a second. Just after a lossy restore, `exports` may give a refused name. | None |

## Gaps in the tests

| Id | Gap |
|---|---|
| K70 | Random simulated runs [missed the removal](../attacks-on-the-handover.md) of three of eight rules of a handover. With rollbacks, 3 of 300 seeds failed. In one, two copies seemed to differ, which is not traced. |
| K69 | [The oracle](../changed-tests.md) takes the product's word for a point's shards, sees writes only after widening, excuses stale files of marks, and one refusal of a volume that is added while a move is expected. The simulated operator always confirms with `--trust-etcd`. The lab's checker takes the product's word for what is withheld. |
| K67 | Ten of [20,000 seeds](seeds-from-71000001.md) failed by the simulator's own faults, and no sweep of that size has run since. Seeds 128, 9000818 and 5005495 moved before their cause was confirmed. The simulated operator does not take three ways out that the product names. |
| K68 | `test_move.py` runs on tmpfs, since 4 of 6 runs failed on a disk. Only `test_mail_follows.py` has a handover on a real disk. |
| K72 | [Looser than they were](../changed-tests.md): `SeldomAwake.*`, `PacedWriteback…`, `Stragglers…`, `Starved.*`, the runbook's test, and `test_mail_follows.py`, which no longer has a returning node end its engines. `test_a_copy_with_no_room_to_go_back…` now has one standby node alive. Two fixes lost their tests on real processes. |
| K71 | [On a crowded machine](tests-on-a-crowded-machine.md), `test_leader_on_a_slow_network_gives_up_the_lead` failed 3 of 8 runs, and `test_cuts_commit_past_a_sick_node[hung-…]` 5 of 6. Once each: `test_backlog_and_half_filled_staging_open_whole`, `test_a_database_is_carried_back_to_a_site…` and `test_a_half_restored_partner_stays_closed…`. |
| K73 | The restore's service has no fuzzer. CI runs the thread sanitizer on three folders, and no other sanitizer. |
| K74 | No tester has tried snapshots of large volumes, a history larger than memory, `--keep`, the data path on block devices, a scrub of days, a switchover with an older node, or racks at a promoted site. |
