# Upgraded nodes did not start if 0.1.0's last reload had removed a volume

**Found** by the tester `operator`, in plain use, 3 runs of 3. The nodes of that shard logged "also has volume", and served nothing.

**Cause.** A store lists a removed volume until it is next opened, if its journal had a record of it. The check that a node's file is the one
that it last ran on took that list for the last config.

**Fix.** The check passes over volumes that the shard's stored layout names as removed.

**Test.** `test_it_is_upgraded_after_it_removed_a_volume_that_its_journals_still_had`, which failed without it.

**A standby node that missed the removal** has no such layout, and waits. That is the guard at work, and no bug: its disk cannot tell a missed
removal from a file that lacks a volume by mistake. But its log gave only the advice to use another file, and now names `reload` too.
`test_a_standby_node_that_missed_a_removal_asks_for_a_reload_and_then_catches_up` shows that the other copy commits meanwhile, and that the reload ends the wait.

**Not chosen.** Taking the file once every source node runs on an equal one. A source with an empty disk checks no volumes, so one stale
file on all hosts would drop the only image of a volume.

**Free space.** Each shard's folder gains a small file at the upgrade, as the changelog says. Read, not run: without room the shard stops,
names the error and tries again every second. Nothing is lost.
