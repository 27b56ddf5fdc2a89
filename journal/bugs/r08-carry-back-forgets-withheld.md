# A database that was withheld by 0.1.0, or restored since, is passed over by the rejoin

**How it showed.** A tester's `rejoin` said nothing of it, and overwrote the old source's whole copy with the stale one.

**Cause.** Only a shard's own list says that a volume was never attached. 0.1.0 kept none, and a restore starts without it.

**Fix.** `rejoin` refuses while such a database is withheld, and says how to copy it by hand.

**Not chosen.** Carrying it back all the same: it may have been attached, written to, and withheld again.

**Test.** `test_a_withheld_database_that_was_restored_since_is_not_passed_over` in `tests/test_carry_back.py`. It failed before.

**Cost.** That copy is manual.
