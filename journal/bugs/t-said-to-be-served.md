# Status said that it served a database which refused clients

**Found by** the tester of clients (clients-7), on d649369, 3 of 3 times.

**How it showed.** A volume was added with the link down, and the standby was promoted. Status said "serves all 2 databases", and `exports`
listed the volume, which refused clients. For a stopped shard, `exports` listed plain names in place of `NAME@2`.

**Cause.** Only withheld volumes counted as unserved. `exports` trusted any owner that answered, though a stopped or starting shard reports no lives.

**Fix.** A source reports the volumes that it lacks and those that a restore holds, and their databases count as unserved. `exports` leaves a
lacking volume out, with a note. It treats a stopped or starting shard as it does a silent one.

**Test.** `test_a_volume_that_the_promoted_cut_lacks_is_not_said_to_be_served`, `test_exports_guesses_no_name_for_a_stopped_shard`.
None covers a half-restored volume.

**Cost.** Two new fields in a shard's status. `exports` can wait 10 s for a starting shard, and exits 1 in more cases.

**What it broke.** `exports` then failed for a new group whose standby had not started, which `test_commands_go_by_the_nodes_file…` showed. It lists plain names again for a shard that waits in the first epoch with the standby silent.
