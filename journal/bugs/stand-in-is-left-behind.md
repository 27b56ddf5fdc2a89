# A mirrored host that died in a backlog was left behind

**How it showed (N160).** Three of three busy hosts that were killed in a backlog were left behind, so a disaster would have forced a choice between two images.

**Cause.** A stand-in brings no cut until it has shipped the whole tail. The standby counted only cycles by reference and comparisons' differences as work towards a cut.
A stand-in sends plain records, so after 5 s its shard passed for a straggler.

**Fix.** Records from a tail count as work. An heir sends a cycle by reference, which always did.

**Test.** `HandoverInABacklog.LeavesNoShardBehind`, with one source copy and with two.
