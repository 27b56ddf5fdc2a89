# A bad block in each standby copy barred a rollback (N135)

**Found by** a tester of the promises. One block decayed in each copy, at different places, and a write made each save a mark for a snapshot.
The snapshot's export read whole, but `rollback` refused for good, and changed nothing.

**Cause.** An export takes what its copy has lost from the other copy. The rollback's measuring and its transfer read one copy alone, so they needed one with no mark at all.

**Fix.** Both read a snapshot as its export does, through `PartnerView::read_with`.

**Tests.** `Rollback.TakesEachBlockFromTheCopyThatHasIt` fails without the fix. `Rollback.ChangesNothingIfNoCopyHasABlock` is its control. The tester's script passes.

**Cost.** A rollback from a copy with a bad block needs the other copy until it has passed that block. If that dies first, the rollback is interrupted, and can be run again.
