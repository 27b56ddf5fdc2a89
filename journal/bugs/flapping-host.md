# N67: a host whose network flapped held the whole image for 43 s (open)

**Found by** the promise check, in one of four runs, at a load average near 100.

**The first try missed it.** In the simulator one of three mirrored hosts was isolated again and again for 45 s, though it kept etcd. With 0.1 to 1.5 s up and 1.5 to 5 s down, in five patterns, the lag never passed 6 s.

**Cause.** A host that returns answers writes before it has mirrors again. If it goes in that gap, which a crowded machine widens, nobody can stand in for it. That is K52.

**Test.** `AHostWhoseNetworkFlapsHoldsNoImageBack`, a known bug's. The host loses etcd too, and goes again just as it has answered. Returns of 50 ms then kept the lag growing, to 55 s. Returns of 0.5 s ended it at 18 s.
Nobody can say whether the first run had this cause. The cure is to answer nothing until it is mirrored, which K36 shows the price of.

Cuts that are placed afterwards do not help: the test passed once with them, and then failed six seeds of eight.

**Seed 90003761** of 0.2.0 was not traced.
