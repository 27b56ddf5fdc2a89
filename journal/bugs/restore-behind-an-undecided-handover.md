# A restore waited for ever behind a handover that nobody could decide

**Showed:** in seed 7037, etcd was put back to a `HANDING_OVER` key, and the owner's machine was replaced. `restore` said "was handed over" at each try, though nobody served the shard.

**Cause:** [the voters](../decisions/votes.md) decide no handover from before a break of etcd. The old owner takes such a key back, but only from a sound disk. `restore` still took any later owner
in the key for a fact. The only way out was `confirm --trust-etcd`, which this operator could not truthfully give.

**Fix:** if the owner is lost and the stand-in awaits that word, `restore` plans by the seal behind the handover, and replaces the key. The restored owner must still win its claim.

**Rejected:** letting a lost disk take the key back. That would end the handover that `--trust-etcd` can still finish with no loss.

**Test:** `ForgottenHandover.OneThatNobodyVouchesForDoesNotBarTheRestoreOfItsOwner`.
