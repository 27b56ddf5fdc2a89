# N156: what the oracle excused beside a rollback

**Found by** a reading of the oracle's changes. The row's other three excuses went with the fixes of what they hid.

| Excuse | What it hid | Now |
|---|---|---|
| A salvage could be any mix of a part's contents, once a rollback had ever begun on it | A salvage that lacks writes of a rollback that has ended. And that nothing told the operator of a true mix. | The rollback must not have ended, and the deposed site's status must name the volume. |
| A part that no client had read before its rollback could show any content of the epoch before, in any order | A promotion of the wrong cut, and a cut that has this part from before the rollback beside later writes | Its history begins with the promoted cut's content. Where the oracle lacks that, the first image that it sees is checked as the promoted one, and dated before the rollback. |

**The product's fault.** A site that was deposed in the middle of a rollback offered the mix as `VOLUME@stale` and in its salvage, and said nothing. Its status and `salvage` now name such volumes.
They are not refused: the undo snapshot had every answered write before the rollback began, but for a withheld database, and the mix may be all that is left of that.

**A false alarm.** Seed 97000071 `--with rollback` on 7dbe6635 failed with "west passes s0.data off as protected". `RollbackWatch` took a part's content before the rollback
to include a write that was never answered, and in fact lost. The part was thus unchanged since the snapshot, and passed for rolled back. It now keeps every content that the part may have had.
That also notices a mix in which such a write is missing from the part that is still old.

**Tests.** `RollbackWatch.*`, `Oracle.PassesAMixedSalvageOnlyIf…`, `Oracle.APartThatIsRolledBackUnread…` and `Rollback.ADeposedSiteNamesWhatItLeftHalfDone`.
