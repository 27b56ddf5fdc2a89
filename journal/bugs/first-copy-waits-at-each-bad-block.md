# A first copy waited 5 s at each bad block (K55)

**Found by** seed 5005495 of the simulator, on 3085b42.

**How it showed.** An added volume of six steps took 30 s.

**Cause.** A read of a bad block waits 5 s while any copy is silent, and the first copy makes one read for each 128 KiB.

**Fix.** After a read has waited in vain, the copy passes bad blocks on as marks without waiting, for ten times as long as that read took. The mender goes on asking for them.

**Cost.** In that time, a block that another copy has is mended after the first copy has passed it, and not before.

**Test.** `Copier.DoesNotWaitForASilentCopyAtEachBadBlock`.
