# R4p: a blank copy of a withheld shard was promoted, and overwrote the only image

**Found** by reading, and then on real processes. The good copy of a detached shard was away at the promotion.

**Cause.** A promotion asks no image of a shard that its cut lacks, and a copy that did not become the owner took whatever the owner sent.
By reading, `choose_partings` could also prefer a blank copy to one with a bad block.

**Fix.** Such a shard goes to a silent or stopped copy if none that answers has the last image that the record shows. Its split databases go back to
their parting all the same. The command can be wrong, so the copy has a guard of its own: where the shard has a withheld volume, or its
cut is later than the promoted one, it sets aside what is overwritten until its next cut.

**Not chosen.** Setting aside on every copy that lacks the promoted cut. A node that was merely away would need room for all that has changed since.

**Tests.** `Outsider.APromotionLeavesItToTheSilentCopyIfTheOtherIsBlank` and `Outsider.ACopyThatWasGivenUpSetsItsImageAside`.

**Cost.** The shard has no `@stale` export and cannot be attached until that node runs. Disk for what differs. One field in a shard's state.

**Later.** The record did not say which cut last had a detached shard that shares no database, so an older image could be the one that was served. Since c26d799c it does.
