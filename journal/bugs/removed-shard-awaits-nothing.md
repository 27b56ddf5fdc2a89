# The removal of a whole shard waited for nothing (N103, N104)

**Found by** a tester, on c36b319c.

**How it showed.** With the link down, or a backlog, `reload --yes` removed a shard at once. A promotion then served the rest of its database at a cut that needed it.
And the shard's adopted file lacked most of its answered writes.

**Cause.** Only a removal from a shard that stays waited for a commit, and the source applies no more than it must before that.

**Fix.** `reload` also waits for the commit if the volume's database stays. And it waits until a serving shard's journal is in its files, which needs no link.

**Rejected.** Waiting for a commit in every case: no shard could be removed while the standby is away.

**Cost.** Removing part of a database needs the link. Removing a shard that serves takes some seconds.

**Test.** `test_a_shard_is_removed_only_once_its_last_writes_are_in_both_sites`.

## A shard that does not serve (N104)

**How it showed.** A host was stopped with the link down, and removed as the manual says. Its last writes stayed in its journal, which nothing opens again.

**Fix.** A clean stop applies the journal after the seal, through the backlog as a full journal would. A crash cannot, so the shard's note in etcd says whether
its files lag. `reload` refuses to remove such a shard, unless it gets `--without-last-writes`.

**Rejected.** Applying the journal when a removed node next starts: its adopted files may have another use by then.

**Cost.** A stop takes up to 5 s longer. Removing a host that died under load needs the new option.

**What the first form got wrong.** Its tester cut the power after a stop, and the file lacked the write: it had been applied, but not synced. The note now goes by the checkpoint,
and a stop waits for one. Before a rejoin a stop applies nothing, so the refusal says there to rejoin first.

**The note was late.** It said that the files were current whenever the shard was idle. So it was wrong after a crash within one interval of notes after the next write, or while etcd was down.
And 0.2.0 does not set it. Now a run notes that its files lag before it answers anything, and only a clean stop takes that back. A note of 0.2.0 counts as lagging.
The cost is that an idle host which has crashed or is cut off needs the option too, so the set-up of `test_a_removed_host_that_is_cut_off_takes_no_write` now gives it.
`RemovedFiles.AreNotTakenForCurrent*` failed without this.

**An etcd that was emptied or put back since the crash** had no note, or that of an earlier clean stop. Now a note counts only if it passes [the check of etcd's continuity](../decisions/etcd-continuity.md). A missing one counts only while
the site's etcd has had no break in this epoch. After one, removing a host that never started needs the option too.

**Tests.** `RemovedFiles.*`, `EmptiedEtcd.LetsNoCrashedHostBeRemovedWithStaleFiles`, `test_a_stopped_host_is_not_removed_with_stale_files`.
