# `status` promised handovers that a lost host did not get (N21, N98)

**Found by** the check of promises, the testers of handovers and of the field, and the set-up of another test.

**How it showed.** `can_hand_over` was true, the host died, and its shard stayed down: after two handovers within 10 minutes, or before an heir had mirrors.

**Cause.** `Primary::obstacle_to_handover` judges a `move`. The leader needs more for a dead host, and asked that only once the host was away.

**Fix.** The owner also reports `obstacle_after_a_loss`, from the leader's own `why_handovers_rest` and from the key that its guard holds. It makes `can_hand_over` and
`survives_one_loss` false, also for the shards that share a database. `move` does not wait for it.

**Not chosen.** Ending the row once the group has recovered: a database that kills its host recovers each time too.

**Cost.** `can_hand_over` is never true in a site without mirrors.

**Tests.** `HandoverForecast.*`.
