# After a restore, older images served a blank volume as whole

**How it showed.** A tester added a volume, lost the source's disk and restored it. A drill, `promote --at` and `--image whole` then
served that volume as zeroes at a cut from before it came, and withheld nothing.

**Cause.** A restored disk describes its volumes as if they had always been there, and the standby replaced its own layout with that.

**Fix.** Within an epoch the standby keeps what it knew of each volume's sizes, first copy and restores, up to the place that it holds.

**Not mended.** A copy that is behind during the restore keeps that past only up to its own place. Handing the layout to the restored
node would cover that too, and needs new fields in two protocols.

**W36.** A drill of the past still showed a grown volume at its later size. A volume of a group's first config is stored with the birth
stamp 0, and a restored one with the 1 that the group's config gives it, so the standby took it for another volume and dropped its past. The
stamps are now compared as everywhere else. `test_a_drill_of_the_past_shows_the_size_of_that_time_after_a_restore` shows it.

**Test.** `test_a_later_and_smaller_volume_of_the_same_name_is_not_the_past[True]`, which failed before.

**Cost.** None.
