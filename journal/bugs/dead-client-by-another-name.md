# A dead client's request overwrote a write that came under another name

**Found** by a tester. After a promotion, a client of `db000.data` sent a long write-zeroes and was killed. Its successor
wrote through `db000.data@2`, and that write turned to zeroes seconds later, in 3 runs of 3.

**Cause.** The guards against dropped connections were kept by the name that the client sent. The kernel's name
through `tidemark map` was a third.

**Fix.** They are kept by volume.

**Test.** `NbdSession.ADroppedWriteLosesToOneUnderAnotherNameOfItsVolume`.

**Cost.** None.
