# `status` promises a handover before the shard has mirrors (N98, open)

**Found by** the set-up of another test, which failed in 2 of 12 runs on a busy machine.

**How it shows.** The old owner returns, and `can_hand_over` becomes true. The heir dies within a second, and its shard "cannot be handed over now, as it was not mirrored".

**Cause,** by reading. `Primary::obstacle_to_handover` judges a `move`, which needs no mirrors. A handover from a dead host does.

**Test.** `test_an_heir_that_dies_at_once_is_handed_over_if_status_said_so`, which depends on timing.
