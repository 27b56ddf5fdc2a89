# The mapper deletes the links of an LVM group named `tidemark` (N88)

**Found by** the tester of clients, on dd823161.

**How it showed.** With real LVM, `/dev/tidemark/db-data` vanished while the node served from it. No data was lost.

**Cause.** `read_links` in `devices/sysfs.cc` calls every link in that folder stale unless it leads to one of the mapper's devices.

**Fix.** Only a link to an nbd device can be stale.

**Test.** A step of `test_dovecot_follows_its_database_through_a_restore_a_switchover_and_a_promotion`.
