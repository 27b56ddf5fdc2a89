# `SeldomAwake` passed by the luck of its seeds

**How it showed.** With the mirror lane, seed 16 waited over 1 s for a commit. Any change to messages redraws what a seed does, and earlier builds failed 2 or 3 seeds of 90.

**Cause.** The test lets a host wake for 2 ms in every 0.9 s, and it must ship in each waking until it steps aside. The simulator also makes one job in 500 late by 1 to 30 ms.
Of seeds 1 to 200, five failed. In each, a job of the victim's worker `ship` was late in the last waking. With only the victim's jobs on time, two others failed at the takeover,
which has 20 ms to spare. With every machine's on time, none of 160 did.

No node can make up for that. It cannot step aside at its first waking, which looks like an everyday stall, and others do not act on a silence of under 1 s.

**Fix.** The timed test has starvation as its only fault, with the same limits and six seeds for three. A second keeps the late jobs, and allows the pause and the lag one more sleep.

Once cuts were placed afterwards, seeds 25, 59, 111 and 150 of 200 paused for 3.6 s with late jobs on, which one missed waking does not explain. In seed 111 the host had no writes, and shipped no cut for three wakings. With no late job, seed 95 of 120 did the same.

## Cuts that were marked too far ahead (N190)

**Cause.** A probe left just before the host fell asleep, so its exchange seemed to take 0.9 s. A cut is marked early by twice what a slow exchange adds, and among so few this one counted.
The host marked the next 1.8 s of cuts at once. Their forecasts expired in its next sleep, and no time is opened twice. So it had no cut for two more wakings.
Any pause that spans a probe did the same, for twice its own length.

**Fix.** A cut is marked at most 50 ms early, or 0.5 s if it is patient. That only plans: the evidence for a cut is as it was.

**Tests:** `ClockBound.AnExchangeThatSpansAPause…` and `SeldomAwake.*`. Those five seeds pass, and so did 100 further ones of each test.
