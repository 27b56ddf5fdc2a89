# The lag was too small after freezes that no reading spanned (U7)

**Found by** the audit of open bugs, in the manual's assumptions.

| How it showed | Cause | Fix |
|---|---|---|
| Machines were frozen while their nodes were stopped. The lag then lacked that time. | A node began its comparisons anew, and trusted ages from before them. | It stores its readings once a minute, and goes on from those. With none, any age from before its first reading is in doubt. |
| Many freezes of 40 ms each went unnoticed, however many there were. | Each reading was compared only with the one before, with 50 ms of slack. | It keeps the reading that bounds the other clock most tightly, so they add up. |

**What failed.** Storing every reading: one from before a known freeze showed that freeze again when its node next answered, and made a fresh lag unknown.

**Tests.** `FrozenStandby.*`.

**Cost.** One small file is written each minute. A node that is upgraded during an outage gives no lag until the next commit. 0.3.0 reads the file as before.

## What is left

| Case | Why |
|---|---|
| A machine is frozen together with every one that it reaches | No clock in reach saw the time pass. Only "unknown" in every outage would be safe, and that is when the lag is needed. |
| A site of three or more is frozen as a whole while the link is up | A reading across the link would show it, at the price of that round trip in every status. The next commit ends the error. Not built. |
| Freezes of under 0.1 s in all, or within the clocks' drift | They cannot be told from a slow reply. |
| Only etcd is in reach: under 2 s, or an eighth of the time | Its clock has whole seconds, and may be slewed. |
