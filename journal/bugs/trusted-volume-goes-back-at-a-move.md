# A trusted volume went back to its old content at a move

**Who found it.** The tester of the operator's tools.

**How it showed.** An adopted file was replaced, and taken with `trust-volume`. `verify --repair` made the standby equal, and every status was clean.
After a `move`, 255 of 256 blocks read as the old file.

**Cause.** The content changed with no record in the journal, so the local copy stayed current by position. Only the standby's copies were compared.

**Fix.** The store leaves the file `was-trusted`. That starts the comparison again, with the local copy too. The shard is not handed over until the
comparison has ended and its disputes are [settled](settled-dispute-leaves-copies-unequal.md).

**Cost.** After `trust-volume`, a host that dies is not handed over until then. The comparison needs every copy in reach.

**On a copy that does not serve (N71),** `trust-volume` started no comparison until it did, so a move or a switchover served its content after a clean status.
Such a copy now asks the source to compare anew, which stores that before it answers.

That left three ways to serve the copy uncompared, found by reading. A switchover now waits 20 s for the comparison, and then refuses. A promotion prefers
the standby's other copy, if that holds the cut. A local copy that has not been compared is unfit to inherit: the owner must return, or be restored.
At first a standby copy stayed the second choice for good, and the tester of this fix saw a failover part a database by that.
The copy now asks the source every 3 s, and forgets the trust once that has compared it. The same tester saw a disputed copy inherit after a failover, as only the old source knew of it.
So the copy tells each new run of the source, which begins the comparison again. Until it has forgotten the trust, `status` lists it.

**Tests.** `test_trusted_volumes.py`, `TrustedCopy.*`.

## A restore took the uncompared copy (N71)

**Found** by reading, and then shown in the simulator: the restored source served the trusted file, while the standby's other copy had the mail.

**Cause.** Only `status` knew of the trust. A restore, a drill and the list of a snapshot's holders choose by the answers of the history service.

**Fix.** That answer now tells of the trust, and each of the three prefers the other copy. As in a promotion, a trusted copy is still taken if only it has the last commit:
the operator has vouched for it, and the comparison that follows sets any difference aside.

**Tests.** `TrustedCopy.IsNotRestoredFromInPlaceOfTheOther`, which failed without the fix. The choice of a drill has no test of its own.

**The past keeps the trusted content.** A snapshot that was taken during a dispute went back to being that copy's once the dispute was settled, so a rollback or a backup would read it there.
The copy now stores when its trust ended, and is the second choice for all that is older. `TrustedCopy.StaysTheSecondChoiceForASnapshotFromBeforeItsDisputeWasSettled` failed without that.

`promote --at` chooses by `status`, which lacks that time, and served the trusted content for such a point. It takes only a copy that is pledged, so the trusted one is now left unpledged
while the other holds the point and is in step. `PointFromWithinADispute.IsNotPromotedOnTheTrustedCopy` failed without that.

A tester of these fixes saw that too, and that a copy no longer told the time once it served: after a failover, a rollback wrote the trusted content into the live volume.
It now tells it in every role. The snapshot's test goes on through a failover, and failed there without that.

A trusted copy that is the only one in reach to hold a point or a snapshot still gives it, on the operator's word.

## After `promote --at`

**Found by** the tester of the last fixes, three times.

**A refusal that the fix brought.** If the compared copy's history was damaged, `promote --at` failed, though the trusted copy could go back. Taking that one unasked might serve
wrong data, so the refusal stays, and now names the way: stop the node that has failed. `PointFromWithinADispute.IsRefusedWithAWayOut…` shows it.

**Two more routes.** Only the pledge was withheld from the trusted copy. It went back in its own history all the same, and became the second copy with the wrong block.
And `SiteDrill::await_holders` passed it over only if the other was in step at that instant.

## The fix at the cause (N71)

Each fix above taught one more reader to avoid a past that was wrong. Now that past is not made: a copy adds no point and keeps no snapshot while its trusted file awaits
its comparison. It [regains](../decisions/regaining-points.md) them from the other copy, so they are right on both.

**A third route,** found by reading. The copy forgot the trust once it had *received* the settlement. Its committed cut, or the whole image of two, could still be from before that.
It now waits until each cut that it could be promoted at follows the settlement.

**What 0.2.1 stored.** Its snapshots from within a dispute may be the only ones, so they are not ended. `history/uncompared.h` stays for them, and keeps them the second choice.
A second copy does not go back to such a point: it gives up its image, and is filled from the owner. No copy regains one.

**Cost.** If the trusted copy is the standby's only one, the shard gets no points or snapshots until the dispute is settled.

**Tests.** `PointFromWithinADispute.*`, and `TrustedCopy.RegainsASnapshotFromBeforeItsDisputeWasSettled`. That replaces the test of the second choice, and also reads the snapshot.
