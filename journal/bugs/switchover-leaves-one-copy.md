# After an interrupted switchover, all new writes lay on one disk (N7)

**Found by** the tester of handovers.

**How it showed.** The old source was lost, or the command was killed, just after the new source began to take writes. A disk that failed 20 s later took every write since with it.

**Cause.** Only an unplanned epoch fed its second copies. A planned one counted on a rejoin that had yet to happen.

**Fix.** Every promoted epoch feeds them until the other site has committed a cut. The command waits until the new source has heard of that commit, so a `move` may follow at once.

**Cost.** `switchover` returns a cut or two later. The writes stop no longer than before.

**Test.** `tests/failover/test_switchover_cut_short.py`, with one source copy and with two.
