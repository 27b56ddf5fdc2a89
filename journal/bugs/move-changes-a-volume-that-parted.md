# A `move` changed what a volume read

**Found by** [a sweep](seeds-from-71000001.md), and shown on real processes by the tester of known bugs.

**How it showed.** A database parted during an added volume's first copy onto used disks. After a promotion, an attach and a rejoin, a `move`
changed over 5,000 of the volume's 6,144 blocks.

**Cause.** The promotion took both copies back to the parting, which uncovered each file's own old bytes. The volume still counted as whole, so
nothing made the copies equal.

**Fix.** `redo_what_partings_undid` (`node/promoting.cc`) has the owner copy such a volume again, and zero again what has grown since the parting.

**Elsewhere,** by reading. `promote --at` rewinds only volumes that were whole at its point, and zeroes a later growth. `--image whole` takes
the list of volumes of the cut that it goes back to.

**Cost.** That volume crosses the link once more.

**Test.** `OldState.BothCopiesAgreeOnAVolumeThatPartedInItsFirstCopy`.
