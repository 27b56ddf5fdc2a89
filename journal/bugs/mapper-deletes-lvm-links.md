# The mapper deletes the links of an LVM group named `tidemark` (N88)

**Found by** the tester of clients, on dd823161.

**How it showed.** With real LVM, `/dev/tidemark/db-data` vanished while the node served from it. No data was lost.

**Cause.** `read_links` in `map/sysfs.cc` calls every link in that folder stale unless it leads to one of the mapper's devices.

**Fix.** None yet. It is [open](open.md).

**Test.** `test_the_mapper_spares_a_link_to_another_kind_of_device`, expected to fail.
