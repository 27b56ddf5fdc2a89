# `restore --without-standby` still asked for the lost site

**Found by** the tester of the operator's tools, on 637f221. A site that 0.1.0 had promoted lost a disk, and a database spanned hosts. No option got the shard back.

**Cause.** The other shard's second copy was on the lost disk, so the plan turned to the other site for it, and failed on its silence.

**Fix.** With that option, a serving shard with no second copy has no image. The lost volume is restored and withheld.

**Test.** `StoppedCopy.OfAPartnerWithNoSecondCopyCanBeGivenUp`. **Cost.** None.
