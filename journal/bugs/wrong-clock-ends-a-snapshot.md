# N148: a wrong wall clock ended snapshots

**How it showed.** In the simulator, both copies' clocks stayed ahead by more than `--keep`. The snapshot was gone, and `status` had no problem. A rollback's undo is such a snapshot.
So it went, too, if the clocks were behind at its creation and were then corrected.

**Cause.** Only the wall clock told a snapshot's age. The guard against a wrong one lasted a twentieth of `--keep`, or an hour.

**Fix.** Each copy also counts the time that it sees pass on its boot clock, and stores that with the snapshot. Both must say that `--keep` is over.
A copy that was down takes the other's count, since either is a lower bound.

**Not chosen.** The cuts' times, [as points use them](l05-wrong-wall-clock.md): a source gets no cuts, and each leader's term has a clock of its own, so snapshots would not expire after a switchover.
Counting across a restart by the boot id: a container can have the same id and another boot clock.

**Cost.** A snapshot lasts longer by the time that both copies were down, and by up to 10 minutes for each restart of both. One from an earlier release starts its count at the upgrade.
The list is written every 10 minutes while any snapshot has a `--keep`, and more often if that is short.

**A second route.** Points of an earlier epoch expired by the wall clock alone, since a promoted site gets no later cuts. They now also need a lower bound on their age:
how long this run has held the point or a later one, plus the cuts' time between the two. That count is not stored, as a layer's header is written only once.
So each restart lets them last up to one window longer, within `history.size`.

**Tests.** `Reach.APointOfAnEarlierEpochOutlastsClocksThatStayAheadAndEndsInItsTime`, `LastingSnapshot.OutlastsClocksThatStayAheadAndEndsInItsTime`, `…OutlastsTheCorrectionOfClocksThatWereBehind`, `…ACopyThatWasAwayLearnsItsAge`.
Every other snapshot of a random run has a `--keep` that the steps of its clocks pass.
