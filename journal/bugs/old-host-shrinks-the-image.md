# A replaced host shrank a volume of the standby's image

**How it showed.** Seed 146 read two images of one committed cut from one copy. They had the same bytes, but the second was 4 KiB shorter.

**Cause.** A host was replaced and lived on. A volume then grew. When the old machine came back, it greeted the standby with its own list of volumes, and `Receiving::take_layout`
takes any list of the same epoch, before anybody has compared histories. Until the right host called again, a promotion would have cut that volume short.

**Fix.** `with_past` keeps the list that the copy has, if the other has a volume smaller than it is in what the copy holds. The old host is still greeted, and so learns that it is old.

**What is left.** By reading, an old list that only lacks a later volume or restore is still taken.

**Test.** `WithPast.AnOldDiskDoesNotShrinkAVolumeOfTheImage`. Later changes have redrawn the seed.
