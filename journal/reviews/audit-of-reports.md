# An audit of every report

The question for each field, metric, exit code and alert: can it show what is unknown as well, as none or as zero?
It was done by reading. Each changed row has a test, but for the three marked "no test".

## `status` and `--json`

| Field | Found | Now |
|---|---|---|
| `unserved_databases` | Empty if the source was silent or not asked | Null, with `unconfirmed_databases` |
| `backlog_bytes` | 0 at a standby that is cut off, where the text said "unknown" | The text's and the metric's figure |
| `committed_cut`, `newest_cut`, `left_behind`, the three lists of volumes, `drill`, the five counts of blocks, `serving` | 0, empty or false if no node answered | Null, also in `other_site` |
| `certificate_seconds_left` | Went by the file, and left out the command's own | Goes by those in use |
| `shards`, `local_copies`, `exposures` | Empty if no node answered | Kept: they describe what answered, and `role` and `survives_one_loss` say unknown |
| The counts of blocks, with some nodes silent | A sum over the rest | Kept, and the manual says so. Each silent node is a problem, so `--check` is not OK. |
| Lags, rates, times left, `history_seconds`, `kept_bytes`, `mirrored_shards`, the cap, `silent_etcd_members`, `epoch`, `leader` | Null if unknown | Right |
| `can_hand_over`, `survives_one_loss` | Forecasts | Not part of this audit |

## `exports` and `/serves`

| Case | Found | Now |
|---|---|---|
| No node answers | First names on home nodes, exit 0 | Exit 1 |
| A fenced shard whose last owner is silent | Its home node | Left out, exit 1, if it can have left its home. No test. |
| A starting shard whose store is not open, with the standby silent | First names | Left out, exit 1. No test. |
| `in_use` of a silent owner | false | Null. No test. |
| A database on two hosts | 200 on both | 404 on both |

## Exit codes

Only `--json` checked its write, and a failed print threw. Both now pass `cli/streams`. `doctor` exited 0 on an outdated file.

## Metrics and alerts

| Item | Found |
|---|---|
| `tidemark_site_*` | Optional values are left out, and a view over 10 s old is dropped. Both reporters could be in one rack: fixed. |
| `site_unserved_databases` | Only a source gives it. If the whole source is dead, `LagUnknown` and `LagHigh` fire, both critical. |
| `shard_serving` | Suspected of counting a stand-in. Wrong guess: a stand-in's phase is not `SERVING`. |
| `NotPromotable`, `Exposed` | Silent while their value is unknown. What makes it so, a silent leader, a hung disk or a silent site, raises `NodeSilent` or a lag alert. |
| `CertificatesExpire` | Ended when a file could not be loaded: fixed. No metric covers the operator's copy, which only a command can see. |
| `ScrubOld` | A copy in its first scrub has no age, and `status` says "not yet scrubbed". That nothing would ever fire for it (N115) was a misreading: `BlockKeeper::counts` gives the age once that pass is 30 days old, as `Checksums.AFirstPassThatNeverEndsDoesNotHide…` shows. |
