# Open bugs, worst first

Parts: **W** lost data or a wrong answer, **E** exposure, **S** the recovery point stands still or there is no image,
**H** hangs and false status. The R4 rows come from the redesign's own notes and manual, and stand in the part where they belong.
Tests are in [tests/known_bugs](../../tests/known_bugs/README.md), and each was seen to fail for its reason. A name that
begins with an id is a script in `cases/`, one in CamelCase is in `scenarios.cc`, and the others are pytest's.

| Id | Part | Bug | Test |
|---|---|---|---|
| W33 | W | A source that starts with the link down serves, though it was deposed or has gone back, and `status` does not call it unconfirmed. Its writes can be salvaged. | `test_a_source_that_starts_unheard_says_that_it_is_unconfirmed` |
| W29 | W | An unmirrored source disk from the last 5 ms passes as current. | `ASourceDiskFromTheLastMomentDoesNotPassAsCurrent` |
| R4a | W | Two bad sectors in a journal's last sync pass for a torn write, so an answered write is dropped in silence. | `test_two_bad_sectors_in_the_last_sync_are_mended_or_refused` |
| W34 | W | Until a volume has its checksums, other content in its place is served, as after a swap of devices with no serial number. | `test_volumes_that_swap_content_before_their_first_pass_are_not_served` |
| W35 | W | `restore --yes` keeps other databases' writes that depended on lost ones, and its plan does not say so. The half about `detach` is mended (`test_members.py`). | `test_a_restore_drops_or_names_the_writes_that_depend_on_lost_ones` |
| R4b | W | A node unseals while cut off from its peers and the leader, and etcd then goes back. A cut passes its writes. | `ASealFromASnapshotLetsNoCutPassThoughNoPeerSawItBroken` |
| W32 | W | Two clock faults that cancel give a wrong cut. | `test_clock_faults_that_cancel_give_no_wrong_cut` |
| R4d | W | A restore with one copy silent may take an older image than that copy has. | **None yet** |
| R4e | W | Of a disputed block, a version can go unsaved: an adopted one that neither the source nor the leading copy has, or a second one for `before-marks` (docs/mending.md). | **None yet** |
| R4f | W | A `kept` file that is deleted goes unnoticed. Status says promotable, and `promote --image whole` fails after it has begun the epoch. | `test_a_deleted_kept_file_is_noticed_or_does_no_harm` |
| W31 | W | After the standby loses both copies of a shard, the source's lag stays small until it has reconnected. | `test_the_lag_is_unknown_once_the_standby_has_lost_a_shard` |
| R4c | W | A site of one host understates its lag by the time for which its virtual machine was frozen. | **None yet**: neither the lab nor the simulator can stop every clock |
| W30 | W | Status says promotable just after the standby's leader falls silent with the only good copy, and `promote` refuses. It says "not promotable" in a slow reload. | **None yet**: three tries at a scenario did not show it |
| R4g | W | A drill or a promotion of the past shows a volume at its present size. | `test_a_drill_of_the_past_shows_the_size_of_that_time` |
| R4h | W | The source's status does not call a new or returning shard unprotected until that shard reaches the standby. | **None yet** |
| E1 | E | Any one node's key can begin an epoch through etcd, change the config, or ship another shard as a stand-in. | `test_only_an_operator_can_begin_an_epoch`, for the first |
| E2 | E | A seeded standby shows mail to every local user. | `e02_seeded_copy_is_world_readable` |
| E3 | E | Each of up to 4,096 callers with no certificate takes 45 KiB or more. A shortage of descriptors stopped a copy for good, which was not tried again. | `test_callers_that_send_nothing_take_little_memory`; **none yet** for descriptors |
| E5 | E | A caller that reads no answers grows a node without bound. | `e05_unread_status_fills_memory` |
| R4i | S | At 20,000 writes a second, `mirrors = "auto"` mirrors 0 or 1 of 60 shards, where 0.1.0 mirrored 58. So a crash usually stalls the whole image. | **None**: it needs a whole machine (`tidemark-lab bench steady`) |
| S4 | S | A standby node that is cut off from its own site stalls the whole image. | `s04_standby_node_cut_off_stops_all` |
| S7 | S | `promote` gives shards to a node whose disk has failed. They do not serve while that node is away. | `s07_promote_picks_a_failed_disk` |
| R4j | S | A standby copy that is rebuilt while a host is left behind never regains the whole image. | `test_a_rebuilt_copy_regains_the_whole_image` |
| R4k | S | On a full disk status says promotable, and `promote --image whole` fails after it has begun the epoch. | `test_the_whole_image_is_promoted_on_a_full_disk` |
| S10 | S | A shard whose disk fails in a burst keeps the whole link, also after `detach`. | `s10_failed_disk_starves_the_link` |
| S11 | S | A leader that loses only etcd stalls the recovery point. A node that loses only its leader stalls the whole image. | `s11_leader_without_etcd_stops_all`, `s11_node_cut_from_leader` |
| S12 | S | A backlog drains slowly from cold volumes. | `s12_cold_volumes` |
| R4m | S | A host that ships slower than it writes is neither taken over nor left behind. The lag reached 15 to 20 s in the simulator. | `AHostThatShipsSlowerThanItWritesHoldsNobodyBack` |
| R4l | S | During a rejoin, a second copy that falls half a journal behind stands still. Status says so. | **None** that fails; `SecondCopy.OneThatTheJournalHasPassed…` asserts today's behaviour |
| S15 | S | One unreadable superblock slot keeps a shard down. | `s15_unreadable_superblock_slot` |
| R4n | S | A sound disk is stopped if etcd has forgotten its seal and both peers are silent. So is a journal with a bad sector in what a recovery copied. A tail with a removed volume's writes needs that volume back for one start. | **None yet** |
| S20 | S | Nothing commits while two of the standby's three etcd members hang. No safe fix is known. | `s20_standby_etcd_stalls_group` |
| S21 | S | On a flapping link, a change of copy loses a large cycle's progress. The half about a destroyed history is mended (`test_second_copies.py`). | `AResyncEndsThoughEachFlapMayChangeTheCopy` |
| S22 | S | `restore` ends while the standby has under four journals free. | `test_a_restore_needs_no_room_at_the_standby` |
| H2 | H | With etcd down, a burst of large writes hangs every host. | `h02_burst_without_etcd_hangs_writes` |
| H14 | H | Writes wait for as long as etcd and both neighbours are away. Seen once each on 0.1.0, and not tried again: 4,095 clients that read nothing held the cuts for 41 s; a source with no inodes hung for 50 s. | `WritesGoOnWithNoEtcdAndNoNeighbour`, for the first |
| H4 | H | One stuck shard, or three slow readers, hang large requests to a node's sound volumes. | `h04_stuck_shard_hangs_its_neighbour`, `h04_slow_readers_hang_writes` |
| H5 | H | A promoted site's writes wait for a history that it has deleted. | `h05_promotion_waits_for_a_dead_history` |
| H7 | H | The group accepts a volume of 16 TiB that ext4 cannot hold, and its nodes then cannot take the config. | `test_a_volume_that_the_file_system_cannot_hold_is_refused` |
| H8 | H | A path that drops large packets stalls the image, and half the time status shows no problem. | `h08_mtu_black_hole` |
| H9 | H | `serving` is true while a detached host's volumes are down. | `h09_serving_with_a_dead_host` |
| R4o | H | After the standby has lost its etcd and its disks, a status that was watching says "copying" until the new cuts' numbers pass the old. | **None yet** |
| H13 | H | At the peak, replication adds over 1 ms to a write's p99, and some holds pass 2 ms. So do a burst (1.2 ms), a trim of 1 GiB (0.1 to 0.3 s) and another host's failure (11 to 57 ms). | **None**: it needs a whole quiet machine (`tidemark-lab bench steady`) |
| H12 | H | A write of 32 MiB holds other replies for over 2 ms: 2.1 to 4.7 ms on a quiet machine. | `test_a_large_write_holds_no_other_reply`, which a busy machine fails too |

## Gaps in the tests

- R3: the guard against etcd's stale read has been seen to work only in the simulator.
- The lab's checker takes the product's word for what is withheld, unless it is given `--expect-all`.
- The service that moves a restore's data has no fuzzer, and the redesign has not run under ThreadSanitizer.
- The oracle can misjudge a status that was asked just before a promotion without etcd ([seed 322524](../promotion.md#sweeps)).
