# `restore` hung on a local copy that had restarted, or whose disk hung

**Found by** the tester of handovers.

**How it showed.** "0.0% compared" for ever, though the standby had everything.

**Cause.** The sender reports every 250 ms whether or not it gets further, and `Pull` timed only the reports. A restarted copy in adopted files
applies nothing until its owner calls, so its view never began.

**Fix.** `Pull` goes by the bytes passed. After 5 s with none it plans again without the local copy. If only that copy has a volume, it waits
60 s, and after four plans fails and names it. A pin makes a restarted copy apply its journal, warily, as an heir does.

**Not chosen.** To refuse that pin. The copy may be [the only one](restore-blanks-a-local-copy.md).

**Test.** `RestoreFromCopies.TheStandbyGivesAllIfTheLocalCopysDiskHangs`, `…ALocalCopyInAdoptedFilesIsReadAfterItsRestart`.
