# N182: a node's wait for another clock was counted as lag

**How it showed.** With two standby nodes, the reported lag's p99 [rose from 67 to 130 ms](../measurements/costs-of-format-4.md).

**Cause.** A node reads two other clocks before it answers, and in so small a site one is across the link. A survey added all of its own time to each figure, though the node had looked only after that wait.

**Fix.** The node says how long it waited, and the survey leaves that out. A clock that stood still only makes the wait look shorter, and so the lag greater. `status` still takes that round trip.

**Not chosen.** Asking only clocks in the site: both nodes may be frozen together.

**Test.** `Observer.DoesNotCountTheWaitForAFarClockAsLag`.

## A second wait

**How it showed.** With two standby nodes, the reported p99 was 20 to 25 ms above what [a trace of the cuts](../measurements/a-cuts-stages.md) gave.

**Cause.** A node also reads those clocks twice a second. If it did so while a question waited, the question waited for that reading too: one survey in seven, by arithmetic.
The other node's figure grew older meanwhile, and the site's lag needs both.

**Fix.** It leaves that reading out while a question waits for one. This changes only the report, and no recovery point.

**Left.** Two watchers at once still lengthen each other's wait, to at most 0.1 s.

**Test.** `Observer.WaitsForAFarClockOnlyOnce`.
