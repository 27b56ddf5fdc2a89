# N183: the oracle blamed a local copy that held the promoted cut

**How it showed.** On 864ac833, seed 100200248 `--with rollback` ended with "the local copy of s0 is wrong on west-1".

**Cause.** The product was right. A database was withheld at a promotion, its local copy's node was killed, and it was then rolled back and attached.
No client had read it before, so the oracle began its history with an empty image. The dead copy held, byte for byte, change 23 of the epoch before: what was promoted.

**Fix.** Where a history began unread with a rollback, a local copy may hold a content of the epoch before. It then counts as the start, and so not as current.

**Wrong guess.** That an empty `first_image` tells such a history. A restore overwrites that field.

**Test.** `Oracle.ALocalCopyThatMissedTheRollbackOfAWithheldPartStillHasThePromotedCut`.
