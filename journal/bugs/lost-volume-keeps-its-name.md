# A volume that a promotion lost came back blank under its old export name

**Found** by the tester `clients`, 2 runs of 2. The standby had never heard of the volume. After a failover, a `reload` and a failback, a client that reconnects by itself read zeroes.

**Cause.** A new volume got a life only if the epoch withheld it, and the epoch cannot name what nobody there knew.

**Fix.** Every volume that is added after an unplanned promotion has a life from the start.

**Test.** `test_a_volume_that_a_promotion_lost_does_not_come_back_under_its_name`, which failed without it.

**Cost.** Such a volume's export is `NAME@EPOCH`, like those beside it.

**What it missed at first.** After a failback it looked for a life among the shard's other volumes, and a new shard has none; the tester `break2` showed that, 2 runs of 2.
The epoch now records that an earlier one was a failover. `test_a_shard_that_is_added_after_a_failback_does_not_use_plain_names` shows it.
