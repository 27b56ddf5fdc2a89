# A reload committed cuts on one standby copy

**How it showed.** `Reload.NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain` failed whenever the source happened to poll the new config before a standby node had it.

**Cause.** That node turned the relay away for 0.8 s, and then had to catch up. `CatchUp` made two disk jobs for each changed extent and each run of data,
one after the other. At 5 to 10 ms a job, that took 3 s, and commits wait 2 s at most.

**Fix.** Changes that lie within 64 KiB of each other share one read. Only the changes are sent, with blocks of zeroes as zeroes.

**What failed.** Renewing the wait when the partner is back changed nothing: it was not back. Sharing reads only among extents, or only among the runs of one
extent, was not enough: a volume that has grown has both. The second left 1.1 s.
