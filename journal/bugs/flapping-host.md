# N67: a host whose network flapped held the whole image for 43 s

**Found by** the promise check, in one of four runs, at a load average near 100.

**The first try missed it.** In the simulator one of three mirrored hosts was isolated again and again for 45 s, though it kept etcd. With 0.1 to 1.5 s up and 1.5 to 5 s down, in five patterns, the lag never passed 6 s.

**Cause.** A host that returns answers writes before it has mirrors again. If it goes in that gap, which a crowded machine widens, nobody can stand in for it. That is K52.

**Test.** `ComingAndGoing.AHostWhoseNetworkFlapsHoldsNoImageBack`. The host loses etcd too, and goes again just as it has answered. Returns of 50 ms then kept the lag growing, to 55 s. Returns of 0.5 s ended it at 18 s.
Nobody can say whether the first run had this cause.

Cuts that are placed afterwards do not help: the test passed once with them, and then failed six seeds of eight.

**Fix.** A host that returns to a seal now does what [one that starts under it](g05-crash-loop.md) does: it opens new tails first, and swaps the seal straight for `MIRRORED`.
The tails must reach the seal's end, since the standby may hold all before it. After 0.5 s without neighbours it unseals alone, so K36's price is not paid. A failure of etcd starts that time again.
That alone failed most seeds: the host still shunned its neighbours, for failures that had been its own. It now forgets those when it finds itself fenced.

**Cost.** Its clients, who have waited for seconds, also wait for the neighbours' handshakes, or for 0.5 s.

**Left.** A host that reaches etcd but no neighbour for 0.5 s, and then goes, is alone. That is K52.

**Seed 90003761** of 0.2.0 was not traced.
