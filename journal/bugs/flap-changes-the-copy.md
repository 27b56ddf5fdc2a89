# K53: a flap of the link cost a resync its progress

**Found by** the test of a flapping link, in [about one run of five](../measurements/backlog-runs.md).

**Cause.** After a closed channel the source calls the other copy. If that lacks the delivered part of a cycle by reference, the cycle is sent again. An early fix
returned to the last copy only after both had failed to answer. A flap that ends within one call's 3 s never got that far, and the test ends each flap as soon as the channel has closed.

**Fix.** If the other copy lacks that part, the last one gets a second try first.

**Test.** `FlappingLink.AShortFlapCostsNoPartOfACycleThatOnlyOneCopyHas`.

**Cost.** If that copy is really dead, the resync goes on 3 s later.
