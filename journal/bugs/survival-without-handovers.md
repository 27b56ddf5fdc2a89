# N155: status promised survival to a group with no local copies

**How it showed.** In the README's lab, `status` said "the group would survive the loss of any one". A host was killed, and its databases stayed down.

**Cause.** `survives_one_loss` judged only whether the recovery point would go on, and the sentence claimed more.

| Option | Verdict |
|---|---|
| Count a shard that cannot be handed over as an exposure | `status --check` would warn for ever in each group that chose `source_copies = 1` or `move_after = "never"`, and scripts that wait for the field would hang. |
| Say both things apart | Chosen. |

**Fix.** The row and the page claim survival only if every shard could be handed over by itself now. Otherwise they say that the copy would go on, and name the databases that would stay down.
`databases_down_after_a_loss` lists them. The README's lab has local copies.

**Test.** `test_survival_is_claimed_only_if_a_lost_hosts_databases_would_be_served`.
