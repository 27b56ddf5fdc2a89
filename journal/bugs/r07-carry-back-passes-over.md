# A rejoin carries back less than the old source has, and says nothing

**How it showed.** A tester ran `rejoin` again while a node of the promoted site was down. It left out that node's database,
and the half-carried volume then replaced the whole one. With a volume that had grown or been added since the promoted cut, it
dropped the new part or the whole database. All exited 0.

**Cause.** A shard that did not answer listed no volumes, which passed for none to carry back. Sizes were never compared.

**Fix.** `rejoin` refuses while a shard that may have such a database is away or starting in either site, and while the
promoted site lacks a part of one. The node checks the sizes against its own config too.

**Tests.** `tests/test_carry_back.py`, which failed before, and `HalfCopied.IsNotPassedOverWhileANodeThatHasItIsAway`.
No test covers the node's check.

**Cost.** A host of the old source that is gone for good must be started on an empty disk, or its databases attached, before the rejoin.

**Left open.** A shard that has stopped, with all its nodes running, is still passed over, since `restore` may need the rejoin
first. The old source's content is then only set aside.
