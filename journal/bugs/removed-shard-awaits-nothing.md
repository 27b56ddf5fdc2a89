# The removal of a whole shard waited for nothing (N103, N104)

**Found by** a tester, on c36b319c.

**How it showed.** With the link down, or a backlog, `reload --yes` removed a shard at once. A promotion then served the rest of its database at a cut that needed it.
And the shard's adopted file lacked most of its answered writes.

**Cause.** Only a removal from a shard that stays waited for a commit, and the source applies no more than it must before that.

**Fix.** `reload` also waits for the commit if the volume's database stays. And it waits until a serving shard's journal is in its files, which needs no link.

**Rejected.** Waiting for a commit in every case: no shard could be removed while the standby is away.

**Cost.** Removing part of a database needs the link. Removing a shard that serves takes some seconds.

**Left.** A host that is stopped with a backlog, and then removed, keeps those writes only in its journal.

**Test.** `test_a_shard_is_removed_only_once_its_last_writes_are_in_both_sites`.
