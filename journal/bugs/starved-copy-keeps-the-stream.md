# A starved standby copy kept the stream, and held the whole image back

**Found by** the case `slow-standby-no-image`, once its logs were read. On f0cbeae, at a load average of about 300, it passed with a lag of 24.6 s. But in three of
its six turns the lag passed 21 s, and fell only when the node ran properly again. With turns of 40 s in place of 20, the lag reached 36.7 s.

**Cause.** A sick copy gave way only to a partner that confirmed within 100 ms, or once it had made nothing durable for 2 s. A node that runs for 2 ms in 200 makes a little
progress, and reads each confirmation late. In the end it called its sound partner late, and then never gave way. With spare cores, 2 ms are mostly enough to seem prompt.

**Fix.** A copy that has been starved for 3 s on end gives way, unless its partner says that it is sick, or is catching up. As when it is cut off, it does so only
after a turn of 10 s.

**Test.** `StarvedStandby.GivesWayThoughItsPartnerSeemsLate`. Its fault gave lags of 8, 12 and 12 s without the fix, and 3 s with it. The test fails without the fix. Two forms of it
with other timing and another measure of the lag passed without it, and why was not traced.
On real processes, in one run each at a load average of 135 to 205, the case then gave 6.2 s, and the longer turns 10.0 s at most. The promoted image passed the checker.

**Cost.** If the partner is dead as well, the source tries it in vain once in 10 s.
