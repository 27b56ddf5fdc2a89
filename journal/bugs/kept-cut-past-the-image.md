# A copy that had missed a commit promoted an older image as that kept cut

**Found** by the fixer `store`, as simulator seed 403 on f6e1219: "s0 has two different images at cut 61".

**Cause.** A copy was away with cut 61 in its journal and its image at 56. It came back to a record that kept 61, for a detached shard, and listed that cut as kept.
But its image stayed at 56, so the promotion cut the journal there and found nothing to undo. Staging could also fold such a cut into later ones, which lost the whole image
while status offered it. Seed 1792 of `--with lasting-fault` [showed that](../decisions/simulator.md#faults-that-last): the only copy's image was cut 653, it listed 659 as kept, and its staging ran from 653 to far past 659.
By reading, 5fa821a has the same fault.

**Fix.** A kept cut was committed, so one that lies past the image becomes the image. The same holds for a copy that first hears of it from the epoch.

**Test.** `InboxTest.AKeptCutWhoseCommitItMissedBecomesTheImage`, and for staging `TwoImagesWithOneCopy.ACopyThatMissedTheWholeImagesCommitKeepsItBesideAStagedBacklog`,
which failed without the fix. A copy that first hears of the cut from the epoch has no test of its own.

**Cost.** None.
