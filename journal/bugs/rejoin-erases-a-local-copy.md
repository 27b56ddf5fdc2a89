# A rejoin erased answered writes that only a local copy had

**Found by** the tester of handovers.

**How it showed.** The link was down, east answered 16 writes, and was lost with one host's disk. After the failover `salvage` said
"start them", though all nodes ran. `rejoin` exited 0 and overwrote the local copy, which had all 16. The same came of a moved shard
whose heir died.

**Cause.** Only a copy that had served counted as having writes. `Copy::give_up_image` took any other for a spare.

**Fix.** `Copy::keep_unclaimed_writes` has one rule: a copy that its owner fed, in an epoch that no switchover ended, sets aside what is
overwritten, in `salvage/epoch-N-unpromoted`. It also holds for a copy that 0.2.0 fenced, and for one that returns after the rejoin.
`salvage` compares such a copy with the promoted site where the owner cannot give its writes (`rejoin/copy_salvage.h`).

**Not chosen.** To set aside only if the owner has not. The copy cannot know: the owner's disk may turn out to be old, or die before it has
listed its writes.

**What failed.** Seed 23 aborted in the applier. A copy that is fenced while it receives notes its journal's head as the place from which to set aside, and
a power cut or the dropping of half a batch can take the journal back before that. The copy now stores the lower place before it receives again.

**Cost.** After a failover, a local copy needs room for all that either site has changed, as its owner does. Nothing after a switchover.

**Test.** `DeposedCopies.*`.
