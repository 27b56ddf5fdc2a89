# E2: a seeded standby shows mail to every local user

**Found by** the review of the guards, on 0.1.0. Case: `seeded-copy-is-world-readable`.

**How it showed.** A standby was seeded with `mkdir -p` and `cp` under umask 022. `nobody` read mail that was replicated later.

**Cause.** Modes were set only on what the node made itself.

**Fix.** A node gives `data_dir` mode 700 once it holds the folder's lock. That closes whatever is inside, whoever made it.
It is not done in `lock_folder`, which also locks the folder that an operator names for a salvage.

**Test.** `test_a_data_folder_that_was_made_by_hand_is_closed_to_others` saw mode 755 without the fix. The case and its control are right.

**Cost.** A node whose user does not own `data_dir` no longer starts, and says why.
