# K19: a use after free in `Keeper::fence`

**How it showed.** By reading only. No correct peer was found that causes it.

**Cause.** `fence` kept a reference to a tail across `part_from`, which frees a tail that has no record.

**Fix.** It looks the tail up afterwards, and answers that it is lost.

**Test.** `Keeper.SaysThatATailWithNoRecordIsLostWhenItIsFenced`.
