# A faulty standby could abort a source node

**Found by** the reviewer of the design, by reading 97ac73fe.

**How it showed.** A standby that names a committed position inside a record makes the source fail a `CHECK` in its applier.

**Cause.** The sender checked a position in an ack only against an upper bound, and then made it the applier's limit.

**Fix.** A position counts only once it is found in the store's history. A delivery that is not ends the channel. A commit that is not is
ignored, since a sound standby's image may be of an earlier epoch or disk.

**Test.** `FaultyStandby.ACommitInsideARecordIsNotTaken`.

**Left.** `LocalFeed::delivered` still takes a local copy's position without that check.

**Cost.** Two lookups in the journal's index for each ack.
