# A database that was withheld by 0.1.0, or restored since, is passed over by the rejoin

**How it showed.** A tester's `rejoin` said nothing of it, and overwrote the old source's whole copy with the stale one.

**Cause.** Only a shard's own list says that a volume was never attached. 0.1.0 kept none, and a restore starts without it.

**Fix.** `rejoin` refuses while such a database is withheld, and says how to copy it by hand.

**Not chosen.** Carrying it back all the same: it may have been attached, written to, and withheld again.

**Test.** `test_a_withheld_database_that_was_restored_since_is_not_passed_over` in `tests/failover/test_carry_back.py`. It failed before.

**Cost.** That copy is manual.

## They are carried back now (C4)

- **Restored since.** The second copy's list of volumes says whether it was still withheld, and the restore hands that to the node.
- **Withheld by 0.1.0.** Its epochs feed no second copies, so nothing can be restored, and withheld anew, before the rejoin.
- **Gained a volume.** The old source has no write to a volume that it never served, so the others are carried back without it.

The second copy's word is wrong if a database was attached, withheld by one restore and then restored again. So a carry-back now sets
aside all that it replaces. The test above gave way to those in `tests/failover/test_withheld_return.py`, `test_a_database_that_it_withheld_is_carried_back`
and `test_a_database_that_has_gained_a_volume_is_carried_back`.

**Cost.** Disk for what is replaced. Three fields in the restore protocol.
