# `restore` went by a rolled-back site's old config

**Found by** the tester of the operator's tools, on 5fa821a.

**How it showed.** A volume grew and another was added. After a switchover there and back, the whole source site returned from an
earlier backup. `restore --yes` exited 0, with neither the new part nor the new volume. After the next `reload` both read as zeroes in both sites.

**Cause.** A source takes no config from the other site that was accepted before its own epoch, so it stayed on the backup's.
`restore` asked only that site for the config, and cut the standby's image to it.

**Fix.** `restore` asks the other site too. It refuses if that is no deposed site and has a volume, or a part of one, that this config lacks and has not removed.

**What failed.** The first fix (5767ee4) counted only later configs. The same tester reloaded the old site while the standby was down, which made the old config the later one.

**Test.** `test_a_site_from_a_backup_is_not_restored_to_its_old_config`.

**Cost.** One more round of questions, which takes about a second if the other site is silent.

**A standby that started late** passed the guard: no node answered it, and the plan then waited for a source node that was away, and found the standby up.
`test_an_old_config_is_not_restored_though_the_standby_starts_late` restored without the new volume. A plan that pulls from a standby which the guard has not heard
is now dropped, and the guard asked again. A standby that was only paused or cut off for 1 to 4.5 s did not show it, since the guard waits for that.
