# K20: a restore is blocked after an owner dies between revoking and ceding

**How it showed.** By reading only.

**Cause.** The owner left a revocation in etcd and no heir, and a restore that loses nothing could not get past it.

**Fix.** [Succession is gone](../decisions/second-copies-after-promotion.md), so nothing revokes. A restore lifts a revocation
that 0.1.0 left.

**Test.** `Lossless.IsNotBlockedByARevocationThatNoHeirFollowed`, in the simulator only: this build cannot make one.
