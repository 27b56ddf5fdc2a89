# R4d: a restore with one copy silent may take an older image

**How it showed.** By reading: a copy with the whole image was good enough, even if it lacked the committed cut.

**Fix.** If the committed cut covers the lost shard, the silent copy has a later image, so the restore refuses and names it.

**Test.** `StoppedCopy.HasALaterImageOfAMemberThanOneWithOnlyTheWholeImage`, of the plan alone. It failed before.

**Left open.** No record says which cut last covered a shard that is left behind. That is the whole image's, unless another
host was left behind first; only then can the silent copy have a later one. The plan warns of it, and no test shows it.
Refusing would stop nearly every restore of an unmirrored host while one standby node is dead.

**Cost.** The silent copy must be started, on an empty disk if need be.
