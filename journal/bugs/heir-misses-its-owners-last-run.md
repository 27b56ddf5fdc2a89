# An heir that had missed its owner's last start overwrote the standby (U15)

**Found by** the audit of open bugs, among what [N187's fix](holes-beside-the-vote.md) had left.

**How it showed.** A site went back as a whole and was confirmed. An owner restarted while it did not reach its local copy, and died. The heir then took the standby's later writes for its own past, and overwrote them.

**Cause.** The heir tells another history by its list of the owner's runs. A list that lacked the last run was dropped whole. The journal had blamed only a crash of the copy within milliseconds.
But no crash is needed: a stand-in brings the copy a run that no owner has told it of.

**Fix.** A local copy takes no record of a run until its stored list has that run. It turns the sender away until then. A stand-in's batch lies within one run, so its first shows just where the run before ended.

**Not chosen.** Barring the handover while the list is old: mail would stay down after two ordinary faults.

**Tests.** `HandoverInAnOutage.NorDoesOneThatMissedItsOwnersLastStart`, which failed with the copy cut off or paused. `RunEnds.ANextRun…`.

**Cost.** After each start of its owner, a local copy is called once more.
