# K15: a slewed clock understates the lag

**How it showed.** With a clock slewed as fast as chrony does, an outage of 30.0 s showed as 27.6 s.

**Cause.** The lag was measured on `CLOCK_BOOTTIME`, which NTP slews, and trusted to 500 ppm.

**Fix.** It is measured on [the raw clock plus the time spent suspended](../measurements/lag.md).

**Test.** `test_clocks.py`; `Clocks.NoSlewOrSuspendUnderstatesTheLagOfAnOutage`. A frozen site of one host is [still
open](open.md) (R4c).
