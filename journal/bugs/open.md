# Open bugs, worst first

Tests are in [tests/known_bugs](../../tests/known_bugs/README.md), where CI expects each to fail. A name in CamelCase is a scenario of the simulator,
and the others are pytest's. Ids with K were known when 0.2.0 was released, and testers found those with N since. Those with U were known to the documents before they had a row. The numbers in this folder's file names are older, and unrelated.
"By reading" means that nobody has seen it happen. A bug that the manual calls a limit or an assumption is listed all the same.

## Lost data and wrong answers

| Id | Bug | Test |
|---|---|---|
| K26 | Under a plain name, [a dead client's delayed write](../decisions/who-may-write.md) can still land through a proxy, if its successor is behind one too, has only read or has left. `@exclusive` ends it, but as the default it breaks fio, and lets `nbdinfo` stop an engine. | `test_a_delayed_write_does_not_replace_that_of_a_client_that_has_left` |
| K10, U8, U9 | A site's only machine, or a host that was told `confirm`, [answers unnoted](../decisions/receipts.md), so a reset to a disk snapshot loses its writes. A site's only node can lose 3 s. So can a host that runs the only etcd member, or whose witness loses power, and a replaced host answers while it reaches only a witness that went back. `init` now [refuses such a site](init-gave-a-small-site-one-etcd-member.md) unless its etcd is named. Awaiting etcd's receipt for each answer is left to try. | None yet |
| N153 | A deposed source can still be [confirmed by a standby that has forgotten](a-standby-that-forgot-confirmed-the-source.md), if its disks and etcd's backup are all from before 0.3.0, a leader of 0.3.0 noted the break, or etcd missed `promote --without-etcd` and never stopped. | None yet |
| N193 | [An old owner can outvote its heir](an-old-owner-outvoted-its-heir.md) if etcd and a disk are both put back while the handover is being decided. The model found it. | None yet |
| K18 | [Two clock faults that cancel](w32-clock-faults-that-cancel.md) within one cut break the order. No fix can exist. | `test_clock_faults_that_cancel_break_no_order`, whose seeds show it only on some commits |
| K17 | `restore --yes` and `rollback` [keep other databases' writes](w35-restore-and-dependent-writes.md) that depended on the lost ones. No fix can exist. | `test_a_rollback_keeps_the_order_across_databases` |
| U10 | A node that returns after `rejoin --without-node` with [an older image](blank-shard-replaces-the-old-source.md) replaces the old source's, which is only set aside. | None yet |
| N352 | If the old site returns with an etcd from a backup, an heir on an empty disk and its third voter down, `salvage` [takes the superseded owner's disk for complete](heir-that-nobody-heard-of.md). A copy must be asked whether its disk was emptied. | `AnHeirIsNotRuledOutByItsOwnEmptiedDisk` |
| N336 | A withheld database that 0.3.0 rolled back has no mark, so [a rejoin overwrites it](carry-back-over-a-rollback.md) once its disk has been restored. | None yet |
| N279 | A full backup of 0.3.0 that has lost its `checksums` [passes for one of 0.2.1](restore-trusts-a-backup-too-far.md). The restore says that it cannot check it. | None: nothing tells the two apart |
| U7 | The lag is [understated](freezes-that-went-unseen.md) if a machine is frozen together with all that it compares its clock with, or for under 0.1 s in all. | None yet |
| U20 | Clocks that drift by over 250 ppm break the order. Damage to both copies of the last write loses it. | None: no fix is known |

## Suspected loss or wrong data

| Id | Bug | Test |
|---|---|---|
| N93, N96 | [Three failures](seeds-from-95000001.md) whose seeds or builds were not recorded, so they cannot be replayed: twice "cut N is committed, but no disk holds it" in a rejoin, and an abort in `store/applier.cc`. | None |
| N114 | [Two seeds](seeds-from-93000001.md) `--with rollback remove-host add-host` failed: 1044, by reading through the oracle's fault, and 1054, which never ended. Neither was replayed. | None: seeds move with the code |
| N357 | In one of six runs of `bench host`, the load called [a read from nbdkit wrong](../measurements/one-machine-after-0.3.0.md). It may be a false alarm of the load's own check, and is not traced. | None |
| N346 | By reading, a reload that gives up a copy looks neither at [lost blocks](../decisions/one-rule-for-the-past.md) of the copy that stays, nor at an old copy that alone has some of the past. A reload that [joins databases](joined-databases.md) and is run again after a failure only names the silent node. | None yet |

## False reports

| Id | Bug | Test |
|---|---|---|
| K64 | `exports` may give [a refused name](exports-listed-an-ended-name.md) after a lossy restore, if the owner is silent and etcd has been emptied or put back since. | None yet |
| N321 | With a named key, `doctor` skips etcd and passes. | None yet |
| N322 | `certs renew` says that it has renewed every certificate, and leaves named keys to expire. | None yet |
| N323 | One node's wrong clock misdates the log of orders. | None yet |
| N324 | Once a shard's home has no copy, `status` misreports the home, and `move --home` goes elsewhere. | None yet |
| N325 | A drill of one database is called lost on every other shard. | None yet |
| N326 | A change of route passes for a stall. Beside a full standby, the source can say `catching-up` with no problem. | None yet |
| N327 | Pages of the manual contradict each other, the changelog or the product: on what a passed check covers, on what a reload restarts, and on the disk and descriptors that a node needs. Five procedures mislead. | None yet |

## Security

| Id | Bug | Test |
|---|---|---|
| K31, U17 | [A live node's key](k31-any-nodes-key-writes-etcd.md) can write its site's etcd: stall or falsify commits, cause a handover, or cancel a switchover. So can a revoked one, and the key from `init`, until it is [replaced there](../decisions/etcds-revocation-list.md). | `test_a_nodes_key_cannot_delete_its_sites_records`, `test_a_revocation_alone_shuts_a_node_out_of_etcd` |
| K30 | A group that has [the public key of marks](k30-no-secret-brought-the-public-key.md), from format 2 or from a node with no `marks.secret`, keeps it. Crafted content then makes a write fail. | None yet |
| K32 | In the run that upgrades a disk of 0.2.1 or earlier, a node believes [an unsigned epoch](an-empty-disk-believed-an-unsigned-epoch.md) until it holds a config. | None yet |
| N202, U16 | A [revoked node](revocation-missed-a-key.md) that is cut off answers for the seconds until it reads etcd. A node that has lost a revocation with its disk, and reaches no other, admits the key. A key that no node has seen is missed if its issuer's clock is ahead of all by more than its age. | None yet |
| K33 | A reader under a volume's plain name that is killed [ends a TCP engine](../decisions/who-may-write.md) which then overwrites what it read. `@exclusive` ends that. | `test_an_engine_outlasts_a_killed_reader` |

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
| N184 | If etcd is put back to a key that an earlier run of the same disk wrote, the shard [takes that for a rival's](own-key-passes-for-a-rival.md), and starts again. Requests under way fail. | `test_a_shard_takes_no_key_of_its_own_earlier_run_for_a_rivals` |
| N185 | A node that is paused as it starts can run out of patience with a peer that starts in the same instant, and stop a shard until it is restarted. It was seen in one seed. | None yet |
| N188 | In one seed, a client lost its volume just after a third `rollback` had ended with "nothing was changed". It is not traced. | None: seeds move with the code |
| N192 | Seed 57002177 `--with moves` stalls a request in a site of two, after etcd went back, with the other node's disk hung and the link down. It may be [the vote's price](../decisions/votes.md), and is not traced. | None: seeds move with the code |
| N203 | If etcd forgets a seal at a promoted site, and the owner then loses power while its only neighbour is down, it starts without the sealed tail. Its second copy has that, so the shard stops as old and needs `restore`. | None yet: seed 7400023 of e546d8ea |
| N228 | If etcd has forgotten a handover that was under way when an owner lost its disk, [a restored shard can go to its heir](seeds-from-11000001.md), which stops as old. A second `restore` mends it. | None yet: seed 11004448 of f3c5b82c `--with moves` |
| N266 | On a busy machine, a lost host's mail is [back after over 7 s](two-timed-misses.md), above all if it was the leader and went silent. | `test_a_lost_hosts_mail_is_back_in_seven_seconds`, `test_it_takes_no_longer_without_the_standby`, which may fail |
| N211 | [Three alarms](../reviews/promise-check-of-0.3.0.md) on starved machines are not traced: a mapped device whose read never succeeded after a crash in a growth, split databases that stayed down for 20 s after a handover at a promoted site, and an export that was refused after random kills and moves. None recurred in [a second check](../reviews/promise-check-with-healing.md#the-three-alarms-of-n211). | None |
| N197 | In an upgrade from 0.2.1 with local copies, the first source host serves nothing until a second of its voters is upgraded. It used to serve at once. | `test_nodes_upgrade_one_at_a_time_under_load`, an ordinary test that now expects the wait |
| N189 | A page of the log of checksums that is damaged in both twins costs that copy its checksums for those volumes, and repairing them is very slow. | None yet |
| N291 | An heir with adopted volumes that has just restarted still [waits for its volumes](heir-waited-for-its-volumes.md) to take its journal: 51 and 54 s on devices of 400 writes a second, though `status` promised the handover. By reading, so does one with no room to stage. | None yet |
| U3 | If etcd has restarted and one host stays dead, the databases that it served or has the local copy of [wait for `confirm --trust-etcd`](../decisions/what-a-restarted-site-may-believe.md), even with the link up. | None yet |
| N296 | The leader [takes a shard back after a fixed 8 s](many-volumes-outlasted-the-handover.md), whatever progress its heir makes. | None yet |
| N297 | A drained host keeps its votes, so once it is off, other hosts are not handed over. A host that is added gets votes before it has ever run. | None yet |
| N298 | Revoking a node with a slow disk can bar its handover. A revoked host keeps its devices. | None yet |
| N299 | `restore-backup` at a promoted site, or `--without-standby`, stops a database and then waits for an etcd that was already down. By reading, it leaves orders in flight after an error. | None yet |
| N300 | After a new authority, an empty disk never learns of earlier moves. | None yet |
| N302 | In an upgrade, a `move` to an older host stops its databases. So does finishing an upgrade after a failover. | None yet |
| N338 | A group that has stored [a volume of over 256 TiB](reload-grows-a-volume-too-far.md) cannot shrink it back, and that shard stays down. | None yet |
| N341 | On Linux 6.12, a mapped database with a limit under about 1 MB/s loses its devices if a burst meets the growth of a volume. | None yet |
| U18 | A database over two shards can get two heirs, and then starts nowhere. | None yet |
| U19 | A host that was stopped cleanly, or is lost again within 10 minutes, may need `move` before its mail returns. | None yet |
| N318 | A TLS client can hold up a stop for 10 s. nbdfuse, nbdsh and fio refuse the listed TLS URIs. | None yet |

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
| N310 | A rebuild or move sticks for good on a node with no room for the snapshots. | None yet |
| N311 | A leader with a full or hung disk stops every move, so it cannot be drained. | None yet |
| N312 | A move that cannot end turns healing off. | None yet |
| N313 | Backups stop after a failover to the site that the timer does not name. | None yet |
| N314 | A promoted site refuses rollbacks from the start of a rejoin to its end. | None yet |
| N316 | A lock bars the removal of volumes that its snapshot lacks. | None yet |
| N317 | A changed list of etcd's hosts spoils the bundles, and a named key cannot apply one. | None yet |
| N309 | Of 4,000 seeds of 0.3.0, six end with a move, a rebuild, the image or the operator stuck, or with a good disk called old. In the last, an old owner that cannot read etcd blames its disk for its heir's notes. | None: seeds move with the code |
| N344 | Seeds 139 and 168 of one build stalled in a rebuild, and seed 4 with a standby's etcd and disk put back and a lost site ended with a bad block on three copies. None is traced. | None: seeds move with the code |
| N350 | On a full promoted disk, `snapshot delete` once exited with 1 though the snapshot was gone. Busy standby volumes were still reported as hung in four runs on a crowded machine. Neither is traced. | None yet |
| N345 | Once the source has added a volume that the standby never heard of, a reload at the promoted site makes `salvage` exit with 1. It was seen twice, and is not traced. | None yet |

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
| N304, U5, N353 | A host that is lost in a backlog still [costs all its cuts](../decisions/cuts-in-tails.md#the-steps-that-are-left) if a volume grew meanwhile, if both its neighbours restarted, or if its heir restarts. Nothing then commits until the backlog has crossed. | None yet |
| N306 | In a backlog, a busy shard may never regain its second mirror, since its tail is copied one part at a time. | None yet |
| N354 | Once starved, a far host's patient cuts can be [missed by the standby](far-hosts-probes-leave-in-bunches.md), and the lag passes 30 s. | None yet |
| N307 | One sick host can hold every database back. On starved cores the lag reached 47 s, and 122 after handovers. At full size, cuts once began to fail for no known reason. | None yet |
| U1, U4 | A site of two hosts has no mirrors by default, and any host answers unmirrored at a start, in a comparison and in a long backlog. Its loss then stalls the whole image. | None yet |
| U2 | On a full standby, deleting the snapshot that `status` names [may free too little](full-disk-ends-a-snapshot-beside-clients.md) once the source has folded its backlog. `status` then says how much to add. | None yet |
| N282 | A comparison still [waits for the source's volumes](new-channel-waited-for-the-volumes.md) to catch up. | None yet |

## Other broken promises

| Id | Bug | Test |
|---|---|---|
| N97 | A rejoin [sends again](rejoin-resends-an-unheard-commit.md) what the standby committed just before the link was cut. | `test_a_rejoin_does_not_send_an_unheard_commit_again` |
| K58 | Beside [a write of 32 MiB](h12-large-write.md), later writes of its shard wait for all of it, 33 to 100 ms, and reads for 4 to 5. Writes also pause for over 2 ms beside a trim of 1 GiB or another host's failure. A patient cut holds them for up to 1.5 s, whatever `cut_hold_limit` says. | `test_a_large_write_holds_no_other_reply` and `…_write`, which a busy machine fails too |
| K57, K62 | At the peak, replication [adds over 1 ms](../../docs/performance.md) to a write's p99. On a busy machine, a burst's lag was above its target. | `test_replication_adds_at_most_a_millisecond`, at a small size |
| N196 | With 72 nodes on 32 cores, the peak gives a write [a p99 of 35 to 51 ms](../measurements/rounds-and-hedging-together.md), and cuts hold writes for up to 15 ms. | None: see the benchmark |
| N208 | With disks of 5 ms, an unmirrored source's [median write takes 65 to 95 ms](../decisions/checksum-buffers.md). | None: see the benchmark |
| N209 | On ext4, [reserving first writes](no-space-with-room-left.md) raised the p99 of scattered overwrites in a lab from about 10 ms to about 25. The cause is not known. | None: see the benchmark |
| N210 | On sixty machines, [the busiest host's p99](../measurements/full-size-after-0.3.0.md) is 2.4 to 11 times its round trip's. It falls seconds behind if that takes over 8 ms, since its client keeps only 64 writes in flight. | None: it takes separate machines |
| N260 | At 13,500 writes a second, a write's p99.9 was [level with 0.2.1's in two turns](n260-every-checkpoint-hurried.md), and 0.5 ms worse in the third. What the fix costs at 50,000 a second is not settled. | None: see the benchmark |
| N261 | On one machine of 32 cores the peak has [no room to spare](../measurements/where-the-time-goes.md). When other tenants take some, writes and the lag fall up to 28 s behind. | None: see the benchmark |
| N262 | At 20,000 cold pages a second, [writes queue while the disk has a slow spell](n262-cold-writes-wait-for-the-disk.md). The slowest took 0.08 to 0.27 s, where the aim is 0.1. | None: see the benchmark |
| K60 | [A rollback's room](../decisions/rollback.md) is not set aside. If something else fills the disk, the standby waits. | `test_no_other_program_takes_the_room_of_a_rollback` |
| K40 | [A promotion that was killed](refused-promotion-stops-the-history.md) leaves the history without new points for ten minutes. | `AKilledPromotionDoesNotStopTheHistory` |
| N159 | A promoted site [makes no point or snapshot](promoted-site-keeps-no-past.md) of a shard whose second copy is down. | None yet |
| N162 | A copy that an earlier release or `target_copies = 1` gave up keeps its disk, and nothing names it. | None yet |
| K22 | With `source_copies = 1`, [a rebuilt source node](source-snapshot-on-one-copy.md) regains no second copies of snapshots or points. `status` warns of it. | `RegainedAtASource.NotByACopyThatIsNotFedAndTheStatusSaysSo`, an ordinary test of the warning |
| N245 | [Healing leaves out](../decisions/healing.md#what-is-left) a shard whose two standby copies are both gone, a node that answers with a failed disk, and the third voters of a site of two. | None yet |
| N308 | Memory passes what the manual allows, with hundreds of TCP readers of one volume, or a write of 32 MiB on each of many volumes: up to 1.5 GB against 640 MiB. | None yet |
| N315, N342 | A database's limit is escaped by new connections and by `WRITE_ZEROES` with `NO_HOLE`, doubled on two hosts, lifted by a new authority, and not reported until a client attaches. | None yet |
| N319 | A dead host's tails stay on its neighbours' disks after a rejoin, unreported. | None yet |
| N320 | The last node of a site to be stopped is rebuilt as if lost. | None yet |
| N328 | On 60 and 12 machines, [the lag at the peak](../decisions/lag-at-full-size.md) is 105 to 125 ms at p50 and 255 to 466 at p99, where the aim is 90 and 220. It waits for the slowest machine. | None: it takes separate machines |
| N329 | A volume with many holes backs up six times as slowly as from nbdkit. | None yet |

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
| N330 | The checks of 7 s and 30 s may fail as expected, and upgrade tests accept outages. |
| N331 | Three checks take an unknown lag for zero. |
| N332 | Eight tests have failed once, with their errors unseen. |
| N355 | The simulator's oracle probably misjudges a replaced machine that still runs and inherits a shard: seed 18 `--with moves` failed so on one draft. |
| N333 | Random runs have slow volumes, but no megabytes in flight. |
| N351 | Looser since an owner needs its local copy after a break of etcd: `Voters.AThirdWithANewDisk…` and `SoIsOne…` only read the stored vote, and two tests of `ForgottenHandover` probably pass without `a-blank-voter-abstains`. No test has a restarted node with no shard beside an emptied etcd, or a start that races a handover at 5 s. |
| N347 | An owner that [opens its shard late](owner-stepped-down-for-an-earlier-one.md) has no scenario, nor has a backlog that [takes a snapshot's room](full-disk-ends-a-snapshot-beside-clients.md). No test opens what 0.3.0 stored, or runs it beside this version. The system tests with large writes have not run under AddressSanitizer. |
