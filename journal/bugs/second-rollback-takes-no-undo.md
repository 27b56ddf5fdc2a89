# A rollback that was run twice destroyed writes, and took no undo

**Found by** the reviewer of the design.

**How it showed.** A second run took a running rollback for an interrupted one, and waited for the backlog. The first ended, and a client wrote.
The second then rewrote the database with no new snapshot.

**Cause.** `halt` checked only the epoch. Whether the database was half done or withheld was decided once, in the plan, and from two different looks.

**Fix.** The plan goes by one reply, which has the shard's layout. `halt` carries each volume's entry of it, and the node refuses any difference:
a finished rollback, an attach, a growth or a new life. A plan is refused while another rollback of the database runs.
The restore protocol has version 4, so that between unlike builds no rollback's `begin` passes for a restore's.

**Cost.** A harmless change between the plan and the halt, such as a partner's handover, also asks for another run.

**Later.** A rollback that [dies between two hosts](split-rollback.md) had a like fault.

**Test.** `RollbackOverlap.APlanDoesNotOutliveTheRollbackThatItTookForInterrupted`, which failed without the fix.
