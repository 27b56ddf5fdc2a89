# A copy that had missed a commit promoted an older image as that kept cut

**Found** by the fixer `store`, as simulator seed 403 on f6e1219: "s0 has two different images at cut 61".

**Cause.** A copy was away with cut 61 in its journal and its image at 56. It came back to a record that kept 61, for a detached shard, and listed that cut as kept.
But its image stayed at 56, so the promotion cut the journal there and found nothing to undo. By reading, staging could also fold such a cut into later ones.

**Fix.** A kept cut was committed, so one that lies past the image becomes the image. The same holds for a copy that first hears of it from the epoch.

**Test.** `InboxTest.AKeptCutWhoseCommitItMissedBecomesTheImage`. The second half has none of its own.

**Cost.** None.
