# A refused `promote --at --yes` stopped the history

**Found by** the tester of the operator's tools, on 5fa821a.

**How it showed.** The command was refused, as the standby's etcd was down. No point was added for ten minutes, and `status` had no problem.
A later `promote --at` into that time took the point from before the refusal, 35 s earlier than asked.

**Cause.** The command pledged the history before it had checked anything, and a pledged history adds no points.

**Fix.** It rehearses the promotion before the pledge. `status` lists a pledge that stands.

**Tests.** `test_a_refused_promotion_leaves_the_history_going`, and one more check in `Pledge.EndsIfNoPromotionFollows`.

**A command that failed after its pledge** kept it too (K40). It now gives it back, unless it has put its epoch to the vote: the next run may then have to finish that one.
For the same reason a copy keeps a pledge that another run shares, or that it found at its start, and so does one whose command was killed.
Such a pledge stops the history for ten minutes, as `AKilledPromotionDoesNotStopTheHistory` shows. Ending it when its caller hangs up was considered: a copy cannot tell
whether another node has voted, and the point that the epoch names would then be free to go.
The tests are `Pledge.IsGivenBackUnlessAnotherRunHasOneToo` and `test_a_promotion_that_fails_before_its_vote_leaves_the_history_going`.

A history that is destroyed after its pledge stops the shard, but not for good (K40): `promote --yes` rebuilds it from its second copy, and `--without-history` withholds it.
See `src/recovery/history/tests/promoted_owner_test.cc`.
