# A parted database that gained a volume was not taken back (N141)

**How it showed.** [Seed 95010316](seeds-from-95000001.md). A database had parted, and then gained a volume on a shard that was left behind earlier.
`promote --image newest` withheld it, with volumes of different moments.

**Cause.** The parting listed the new volume. No copy of its shard had that cut, so `choose_partings` gave up on the whole database. The oracle had an excuse for such a volume.

**Fix.** The parting [says which volumes came later](../decisions/config-of-a-cut.md). They go back to blank, in a promotion and in a restore, whether or not their shard has returned.
The oracle's excuse is gone: it checks that such a volume really is newer than the cut, and that some disk has kept every other.

**Tests.** `PartedDatabase.*`, and `test_a_restore_takes_a_parted_database_back_though_it_has_gained_a_volume`.
