# The removal of a whole shard waited for nothing (N103, N104)

**Found by** a tester, on c36b319c.

**How it showed.** With the link down, or a backlog, `reload --yes` removed a shard at once. A promotion then served the rest of its database at a cut that needed it.
And the shard's adopted file lacked most of its answered writes.

**Cause.** Only a removal from a shard that stays waited for a commit, and the source applies no more than it must before that.

**Fix.** `reload` also waits for the commit if the volume's database stays, or its shard serves. It then waits until such a shard's journal is in its files.

**Rejected.** Waiting in every case: a dead host could not be removed while the link is down.

**Cost.** Removing a shard that serves needs the link, and one checkpoint.

**Left.** A host that is stopped with a backlog, and then removed, keeps those writes only in its journal.

**Test.** `test_a_shard_is_removed_only_once_its_last_writes_are_in_both_sites`.
