# N67: a host whose network flapped held the whole image for 43 s (open)

**Found by** the promise check, in one of four runs, at a load average near 100.

**Not reproduced.** In the simulator one of three mirrored hosts was isolated again and again for 45 s, though it kept etcd. With 0.1 to 1.5 s up and 1.5 to 5 s down, in five patterns, the lag never passed 6 s.

**A guess.** A host that returns answers writes before it has mirrors again. If it goes in that gap, which a crowded machine widens, nobody can stand in for it. That is K52.

**Seed 90003761** of 0.2.0 was not traced.
