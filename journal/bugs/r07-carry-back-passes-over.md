# A rejoin carries back less than the old source has, and says nothing

**How it showed.** A tester ran `rejoin` again while a node of the promoted site was down. It left out that node's database,
and the half-carried volume then replaced the whole one. With a volume that had grown or been added since the promoted cut, it
dropped the new part or the whole database. All exited 0.

**Cause.** A shard that did not answer listed no volumes, which passed for none to carry back. Sizes were never compared.

**Fix.** `rejoin` refuses while a shard that may have such a database is away or starting in either site, and while the
promoted site lacks a part of one. The node checks the sizes against its own config too.

**Tests.** `tests/failover/test_carry_back.py`, which failed before, and `HalfCopied.IsNotPassedOverWhileANodeThatHasItIsAway`.
No test covers the node's check.

**Cost.** A host of the old source that is gone for good must be started on an empty disk, or its databases attached, before the rejoin.

## A shard that has stopped (C3)

**How it showed.** With an empty disk at the promoted site, `rejoin` did not name the database, and its last writes were only set aside.

**Cause.** Only a shard that was starting counted as undecided. That was chosen, since `restore` refused a shard with no second
copy until the rejoin, and each would have waited for the other.

**Fix.** Any shard that is reported and not ready is undecided, in either site, and the refusal gives its problem. A stand-in does not
count as ready. `restore --yes` starts such a shard without an image, and the rejoin then carries the database back.

**Tests.** `test_a_database_whose_shard_has_stopped_is_carried_back_once_that_is_restored` and
`test_a_database_is_carried_back_to_a_site_that_has_lost_both_its_copies`. None covers the stand-in, or a shard stopped at the old source.
