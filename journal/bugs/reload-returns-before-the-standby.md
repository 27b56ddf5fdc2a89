# `reload` returned just before the standby's copies were opened again

**Found by** `test_a_reload_discards_a_drills_writes_only_if_it_must_and_with_yes`, which failed once: `drill status`, straight after a reload, was told that a copy's service was "not offered now".

**Cause.** A change of volumes opens a standby's copy twice: when it takes the config, and when the source calls with its new list of volumes. `reload` waited only for the first.
The second came a few round trips after the command had ended, in the simulator 0.2 s. Any drill, snapshot, comparison or rollback could meet it.

**Fix.** If the standby was streaming, `reload` ends only once each copy of a shard in the cuts holds a cut from after the change, or after 3 s.

**Test.** `AfterAReload.NoStandbyCopyIsOpenedAgain`, which fails without that wait. A first test, which started a drill at once, passed without it, and was dropped.

**Cost.** A reload that changes something takes about one lag longer, and up to 3 s if it brings a backlog.

**Left.** With a backlog, a link that is down, or at a promoted site with no standby, the command does not wait for that. A command that meets the opening says so, and can be run again.
The simulator's other reloads do not wait, so that their seeds still meet it.
