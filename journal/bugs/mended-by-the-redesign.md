# Stalls and hangs whose cases no longer show them

Each of these cases was written to show a bug of 0.1.0. The redesign (2950733) and the fixes after it mended them, so their
copies in `tests/known_bugs/cases` are deleted; fbd07f7 has them. Each passed in one run, without its control. The project's tests
were matched by name and subject, and not run against the old code.

## Passed in CI, on 3951137

| Id | Case | What no longer happened | The project's test |
|---|---|---|---|
| S3 | `host_lost_in_backlog` | A host that died early in an outage stalled every database. | `test_image_advances_through_a_backlog_after_its_source_is_killed` |
| S4 | `full_standby_stalls_group`, `one_standby_disk_full`, `standby_disk_stalls_group` | One full or hung standby node stalled the recovery point. | `test_cuts_commit_past_a_sick_node_which_status_names` |
| S6 | `returned_standby_no_image` | A standby node that returned in an outage had no image. | `test_node_that_returns_during_an_outage_gets_the_image` |
| S13 | `source_disk_full_in_outage` | A source with a full disk never shipped again. | `OutageWithSpool.OverwritesGoOnAndShipFromAFullDisk` |
| S16 | `refused_growth_is_half_applied` | A growth that `reload` refused was half applied. | `test_a_growth_that_a_device_lacks_is_refused_and_changes_nothing` |
| S17 | `sound_disk_refused_after_empty_etcd` | After an empty etcd, a sound disk was refused for good. | `WrongDisk.ASoundOneIsNotTakenForOldWhenEtcdForgetsItsSeal` |
| H1 | `outage_blocks_writes` | An outage filled the source's disk, and writes hung. | `test_backlog_gives_its_disk_space_to_writes` |
| H3 | `trim_in_outage` | One large trim held all of a shard's writes. | `Outage.ALargeTrimOfUnsentDataDoesNotCopyIt` |
| H3 | `growth_holds_all_writes` | So did the growth of a device. | `Reload.NoWriteWaitsWhileVolumesAreAddedGrownAndRemoved` |
| H8 | `etcd_quota` | Status did not name etcd's space alarm. | `test_etcds_space_alarm_is_named_until_it_is_disarmed` |
| H8 | `free_that_much` | To free what status asked for was not enough. | `OutageWithSpool.AFullStandbyAsksOnceForAllThatItNeeds` |

## Passed alone, on 5865518 or 7ae0cfc

In that CI run, with 16 labs at once, these could not tell or were not reached. The two marked * failed there. Whether the
machine's load or a later fix such as [S1's](s01-uneven-standby-syncs.md) made the difference was not traced.

| Id | Case | What was seen | The project's test |
|---|---|---|---|
| S4 | `slow_standby_disk` | The worst lag was 0.4 s, and status named the node. | `test_cuts_commit_past_a_sick_node_which_status_names` |
| S5 | `source_disk_stalls_group` | A disaster lost 0.0 s. | `test_cuts_commit_past_a_sick_node` |
| S6 | `slow_standby_no_image` | The site was always promotable, with a lag of at most 18 s. It depends on scheduling. | `SickStandby.NeverHoldsTheOnlyImage` |
| S12 | `cold_volumes` * | The lag was 0.1 s, 2.9 s after the outage. | `SpoolTest.DrainsWithoutReadingAVolumeOrSavingOldContent` |
| S12 | `full_volume_drains_slowly` | With 204,800 extents the lag came back to 0.1 s, though one write took 3.7 s. The script then ran out of time while it deleted that file. | `RealDisk.AFullFileIsNotWalkedToItsEndForEachPiece` |
| S18 | `dead_name_server` | Replication resumed in 1.0 s. | `LookingUp.NothingWaitsBehindASlowName` |
| S19 | `restart_in_backlog` * | The lag peaked at 0.37 of the burst; the link's floor is 0.33. | `SpoolTest.CutsOutlastAKill` |
| S19 | `saves_full_in_burst` | The same. | `SmallSaves.CostNoCutsThoughABurstOverwritesFarMore` |
| H5 | `staging_waits_for_its_own_space` | The promoted site took all 96 MiB of overwrites. | `test_small_standby_stages_a_whole_outage_beside_its_reserve` |
| H9 | `no_alert_when_no_shard_serves` | An alert was pending or firing. | `SourceStatus.CallsEveryDatabaseDownWhileWritesAreStopped`, `test_a_dead_hosts_databases_are_counted_as_down`, and `alerts_test.yml` |
