# A stand-in was left behind on a thin link

**How it showed.** With [packets of an ordinary size](thin-link-with-huge-packets.md), the `thin` cases of `test_it_takes_no_longer_without_the_standby` still failed in 3 runs of 8.
Each time the lost host's shard was left behind, 3.5 to 5 s after its stand-in began.

**Cause.** By reading: a stand-in sent batches of 256 KiB, uncompressed, whatever the link. The standby counts only a whole batch as [work](stand-in-is-left-behind.md).
With a share of 400 kB/s, spread over a channel's connections, the first takes seconds to cross.

**Fix.** Its batches to the standby have at most 32 KiB, or one record. Those to the local copy are as before. What that costs on a wide link was not measured.

**Test.** The same.
