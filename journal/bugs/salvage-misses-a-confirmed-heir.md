# A salvage did not know an heir that was confirmed with the link down (N64)

**Found by** the tester of handovers, by reading, and then shown in the simulator.

**How it showed.** The link fails in a handover, the operator confirms the heir, and it takes writes. The standby is promoted, and the old owner returns. `salvage` and
`VOLUME@stale` then went to the old owner.

**Cause.** A fenced node learns from the promotion who owned the shard last, and the standby had never heard of the heir. Of two that claimed it, the home won.

**Fix.** The one whose disk is not judged old wins, and then the longer journal, since an heir's goes on from the seal.

**Test.** `DeposedCopies.AnHeirThatTheStandbyNeverHeardOfHasTheLastWrites`.
