# L2: a restore compared positions of different epochs

**Found by** the simulator (seed 4203015, on 493d7fa), and then shown on real processes.

**How it showed.** After a second failover, a mirrored owner lost its disk during the rejoin. Its neighbour had every write, but `restore`
said that the standby had unanswered ones, and took sound databases back.

**Cause.** A copy reported how far it had received as a bare number. That of the rejoining site was a position in the journal of the epoch before.

**Fix.** A copy reports that by epoch (`State.received_lsns`), so it cannot be read without naming one. It also names the epoch of its
cuts, and the inquiry takes a copy of any other epoch for silent. Before that, a standby's disk from an earlier epoch that could not hear of
the later one was preferred to a current second copy. `best_copies`, by which a reload keeps a good copy, and `promote` passed over no such node either.

**Tests.** `SecondCopy.AMirroredShardLosesNothingInTheRejoinAfterASecondFailover`, `SecondCopy.ComesBeforeAStandbysDiskOfAnEarlierEpoch`,
`BestCopies.AreNotJudgedByTheCutsOfAnEarlierEpoch`.

**Not chosen.** An epoch inside `Lsn`. A store's positions go on through epochs, and nearly every use is within one journal.
