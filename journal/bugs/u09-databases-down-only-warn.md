# U9: databases that were down only warned, and four smaller faults

| Showed | Cause | Fix | Test |
|---|---|---|---|
| With three of seven databases down, `status --check` warned, and the standby's page named none | The verdict judged only replication, and only a source counted its databases | Critical, and named in both sites. The first try also counted a host that only the standby could not reach; it now needs a source node's word. | `test_databases_that_are_down_are_critical_in_both_sites` |
| systemd refused the timer of `verify.md` | A rename had turned `timers.target` into `timers.standby` | Put back | None |
| A disk mounted on `/var/lib/tidemark` stayed root's, and `doctor` advised ext4 | The package skipped a folder that existed | It takes an empty one, and `doctor` advises `chown` | `test_a_disk_that_was_mounted_beforehand_goes_to_the_service_user` |
| Adding a standby node said that what is removed is no longer served | A moved copy counts as a removal | Said only of volumes and shards | `MovedCopy.IsNotSaidToEndAnyVolumesProtection` |
| `certs renew` left `etcd.env` with a host that had left etcd | It only added files | It removes that one | `test_renewal_takes_etcd_from_a_host_that_has_left_it` |
