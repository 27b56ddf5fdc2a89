# A detached shard's last image was never copied again

**Found by** two testers, on 637f221. A host was dead and detached, so the standby had the only image of its databases. Replacing the
standby's two disks in turn, or a `reload` that moved both copies, left them blank. Status showed no exposure.

**Cause.** Lending an image, leading without the source, counting good copies and the reload's guard all asked for the committed cut, which such a
shard never has. The same held for a shard that is left behind.

**Fix.** A copy of a shard that commits leave out says which image it has, and its partner lends a later one. The note with that cut says that it was committed.
`best_copies` ranks the copies by image and by kept cuts, for the exposures and for the reload. With no image on either, a promotion takes the copy that has received more.

**Tests.** `Outsider.ItsImageOutlastsEachOfTheStandbysDisks`, and `BestCopies.*`.

**Left.** A copy with the older image that happens to lead is not brought forward. That shows as an exposure.
A tester also promoted while the blank copy alone answered, and it overwrote the other on its return. That script now passes, as the copy is refilled first.
The same during the refill was [R4p](r04p-blank-copy-is-promoted.md).

**Cost.** One field each in an ack and in a journal's note. An older node sends none, and is lent nothing.
