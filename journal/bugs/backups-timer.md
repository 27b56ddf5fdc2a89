# The backup's timer failed after a switchover, and skipped a night each spring

**Found by** the tester of field reports, on 5491986c.

**How it showed.** The timer named a site that had become the source. A second timer for the other site could take the lock first, so both failed. The HAProxy example did not start if a name did not resolve.

**Cause.** The script took `--site` as given. systemd skips a time that the clock skips. HAProxy by default needs every address at its start.

**Fix.** The script reads the other site if that alone is the standby, so one timer is enough. The timer runs at 04:00. The example has `init-addr last,libc,none`.

**Rejected.** 02:00 UTC, which is a working hour in much of the world.

**Tests.** `test_the_timers_command_follows_a_switchover`, `test_the_timer_fires_when_summer_time_begins`, `test_the_proxy_starts_though_a_name_does_not_resolve`.
