# After a failback, a rollback could neither finish nor be undone (N120)

**Found by** a tester, on 62adc705.

**How it showed.** A source of two hosts was stopped cleanly, failed over, rejoined and switched back. A rollback then held the volumes, and failed after 30 s, as did each rerun and the undo.

**Cause.** It waits until the shard's key in etcd bars a handover. That key still had the seal of the first epoch, which an owner with no mirrors has no reason to replace.

**Fix.** A key of an earlier epoch passes, since no leader acts on one. Within the epoch, the owner replaces any key that is not its own.

**Test.** `RollbackOverlap.ASealFromBeforeAFailoverDoesNotHoldItUp`.
