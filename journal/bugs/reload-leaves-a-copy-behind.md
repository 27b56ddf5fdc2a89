# A reload could leave one standby copy out of step for a moment

**Found by** `Reload.NoCutIsCommittedWithoutAStandbyCopyThatIsOpenedAgain`, seed 1, when other changes moved its timing.

**Cause.** One copy's node took the new config 0.8 s after the other's. Until then it hung up on the relay, and the
leading copy waited only 0.5 s before it committed alone.

**Fix.** A partner that answers and then hangs up gets 2 s. A dead one still gets 0.5 s. The test is unchanged.

**Cost.** Up to 1.5 s more lag, once, when a partner cannot take the stream.

**A wrong guess.** The test failed again after 164f578, as the partner took 1.1 s to catch up. To give any partner that answers the 2 s (b69d199)
hid that, and was undone. The cause was [another](e01-a-nodes-key-began-an-epoch.md): the two copies' places no longer compared equal.

**Seen again**, with seed 4, when a start made one more read of etcd. Both copies were opened again twice, and the lead changed between them. The
relay attached after 0.74 s without having been turned away, so for 0.25 s cuts were committed on one copy.

## The config could overtake the reload

The same test failed again when timings moved. `reload` hands the config to the standby's nodes one by one, and to the source last. But nodes also poll each other,
and a source node fetched it from the first. The second copy refused its new size, and was left behind for a second.

Counting that refusal as brief did not help: the source takes any copy that is in step.

**Fix.** `reload` keeps the channels of its rehearsal open. While one is, for up to ten polls, a source node takes no config from etcd or from another node.
A reload that is killed closes them, so its config spreads as fast as before. The test failed for 7 of 200 seeds, and now for none.
`Reload.TheSourceWaitsItsTurn…` checks the order itself.

A standby that took over 10 s was still overtaken (K64). `reload` now speaks on those channels every 3 s, and the ten polls count from its last word.
So only one that is frozen loses its turn. Test: `Reload.TheSourceWaitsItsTurnForAsLongAsTheReloadIsAtWork`.

## A refused name after a restore (K64)

While an owner starts or is silent, `exports` takes its names from the standby. That learns the new names of a lossy restore only from the owner.
The old name opens nothing, and its refusal gives the new one.

**Fix.** Before any volume is renamed, `restore` notes the names that it ends in the source's etcd (`restore/ended_names`). `exports` leaves out a shard for which the standby gives one of them.

**Not chosen.** To give no name whenever an owner is silent would fail every client that waits for its host. To tell the standby needs both of its copies, and a restore must work with one, or none.

**Tests.** `test_exports_takes_no_name_from_a_standby_that_has_missed_a_restore` and `EndedNames.HoldEachNameThatTheStandbyStillGives…` replace `TheStandbyGivesNoNameThatARestoreHasEnded`, which asked the standby itself to know.

**If the source's etcd is silent too,** nobody can tell. `exports` then gives the standby's names, and says that a restore may have ended them. To leave them out would fail every client
of a site that is booting, to spare a rare one a refusal that names the new export.
