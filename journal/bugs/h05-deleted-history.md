# H5: a promotion waited for a history that it was about to delete

**How it showed.** The source was lost while the standby saved a large trim from a slow disk. In 0.1.0 writes then hung.

**Cause.** Nothing ended the applier's running step.

**Fix.** A promotion that does not go back discards the history as soon as the shard has stored the epoch. The mark goes first, and then the recorder is abandoned.

**Test.** `test_a_promoted_site_does_not_finish_saving_for_the_history`, which failed twice in two runs before the fix. Its first form
counted bytes read, and passed without the fix too.

**Cost.** None.

**Since [points outlast a promotion](../decisions/snapshots.md),** the save is interrupted for the promotion and then goes on. The database's points end if clients wait for it,
so the test now keeps the disk slow while they write.
