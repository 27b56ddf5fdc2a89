# During a rejoin, a second copy that fell behind stood still

**Found** in the redesign's notes. If the shard's own disk was lost meanwhile, the restore went back to where that copy stood.

**Cause.** A shard has one outbox, whose chain, spool and cycles follow one reader. During the rejoin that is the other site, and the
second copy is fed from the journal alone (`rejoin/tap.cc`).

**Considered, and not built.**
- Holding the journal for the copy makes writes wait for it.
- Aiming the outbox at the copy until it has caught up stops the rejoin for as long. A copy that keeps falling behind would keep the site
  without a standby.
- A second chain would mend it. Its cycles must close at the applier's limit too, which the outbox alone sets today.

**Fix.** It needs no backlog. The tap goes on from the present, and between its batches sends what differs by checksum, as a standby's relay does with
the same `CatchUp`. It names no cut until the journal has passed all that it read.

**Tests.** `SecondCopy.OneThatTheJournalHasPassedInMidRejoinHoldsUpNoWriteAndCatchesUp` and `SecondCopy.OneOnANewDiskIsFilledInMidRejoin`.

**Cost.** Both nodes read the shard once, and the copy stages what differs. It begins again if it falls behind once more.
