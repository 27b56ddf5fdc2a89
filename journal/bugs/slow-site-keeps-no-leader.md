# A site that is slow all over kept no leader (N136)

**Found by** the tester of faults, with 80 ms for each round trip inside the source. Each leader gave up after about 1 s, and the lag rose without end. Mail went on.

**Cause.** A leader resigns if every follower's bound on its clock is over 15 ms and any shard blocks. A patient cut would come only after 7 s of one term.

**First try.** A leader stayed for 20 s if its own bound on the last leader's clock had been as wide. That changed nothing, since the bound that it was given was
zero in every term. It was read when the new leader was known. The old one had closed its channels by then, and a member forgets its exchanges with its channel.

**A fix that only fitted the test.** The test spoiled cuts by reading. Once reads of answered writes were no longer held, it passed. With writes in their place the lag was 36 s again.

**Fix.** A member keeps the width that it last reported, and the first try now works.

**Cost.** A host whose own network is slow, and that is elected, leads for 20 s before it gives up.

**Not built.** Staying after several changes of leader in a minute. A site that was starved has those too, and a leader that alone is slow must then still give up at once.

**Tests.** `BadPaths.ASiteThatIsSlowAllOverKeepsALeader`, and `.ReadsOfAnsweredDataCostNoCutInASiteThatIsSlowAllOver`.
