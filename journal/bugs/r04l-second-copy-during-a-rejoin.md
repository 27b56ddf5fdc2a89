# During a rejoin, a second copy that falls behind stands still

**Open.** It comes from the redesign's notes. Status names it, and it ends with the rejoin. If the shard's own disk is lost meanwhile,
the restore goes back to where that copy stands.

**Cause.** A shard has one outbox, whose chain, spool and cycles follow one reader. During the rejoin that is the other site, and the
second copy is fed from the journal alone (`rejoin/tap.cc`).

**Considered, and not built.**
- Holding the journal for the copy makes writes wait for it.
- Aiming the outbox at the copy until it has caught up stops the rejoin for as long. A copy that keeps falling behind would keep the site
  without a standby.
- A second chain would mend it. Its cycles must close at the applier's limit too, which the outbox alone sets today.

**Test.** `ASecondCopyThatFellBehindDuringARejoinCatchesUp` in `tests/known_bugs` is expected to fail.
