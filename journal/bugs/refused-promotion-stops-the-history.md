# A refused `promote --at --yes` stopped the history

**Found by** the tester of the operator's tools, on 5fa821a.

**How it showed.** The command was refused, as the standby's etcd was down. No point was added for ten minutes, and `status` had no problem.
A later `promote --at` into that time took the point from before the refusal, 35 s earlier than asked.

**Cause.** The command pledged the history before it had checked anything, and a pledged history adds no points.

**Fix.** It rehearses the promotion before the pledge. `status` lists a pledge that stands.

**Tests.** `test_a_refused_promotion_leaves_the_history_going`, and one more check in `Pledge.EndsIfNoPromotionFollows`.

**Not done.** A pledge is not given back when the command fails later or is interrupted: its vote may have been stored, and the next run then needs that history.

A history that is destroyed after its pledge stops the shard, but not for good (K40): `promote --yes` rebuilds it from its second copy, and `--without-history` withholds it.
See `src/history/tests/promoted_owner_test.cc`.
