# R4j: a rebuilt copy never regained the whole image

**Found** in the redesign's notes. It takes three faults to lose the image: a host, one standby disk, and then the other.

**Done.** The shard that is left behind [is copied again](t-detached-image-is-not-copied.md). Status names a node that alone keeps some cut, and
`reload` refuses to give that copy up.

**Cause.** The other shards' kept cuts were not copied, the partings included. A copy could keep only a cut that its applier had yet to pass.

**Fix.** The copy borrows the other's layer (`history/borrower.cc`). Both have the same content at one cut, so that layer leads back from either, once it covers all
that the borrower may have applied. For the last entries the borrower holds its applier, as for a drill.

**Not chosen.** Lending the old cut through the stream. The rebuilt copy would have to give up the newest image for it, and a parting is no image.

**What failed.** At first the pieces of several entries went into one, where the last of two that overlap wins. The second disk that was replaced got a wrong image.

**Tests.** `TwoImagesOnTwoNodes.TheWholeImageOutlastsEachOfTheStandbysDisks` and `EachPartingOutlastsEachOfTheStandbysDisks`.

**Cost.** One order in the history's protocol. The applier waits up to 1.5 s in every 5 s while the last entries cross. If neither copy has a cut, each asks once a second.
