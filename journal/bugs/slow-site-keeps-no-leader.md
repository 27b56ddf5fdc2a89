# A site that is slow all over keeps no leader (N136)

**Found by** the tester of faults, with 80 ms for each round trip inside the source. Each leader gave up after about 1 s, and the lag rose without end. Mail went on.

**Cause.** A leader resigns if every follower's bound on its clock is over 15 ms and any shard blocks. A patient cut would come only after 7 s of one term.

**Tried.** A leader stayed for 20 s if its own bound on the last leader's clock had been as wide. In the simulator that changed nothing: the bound that it was given was zero in every term. Why is not traced.

**Not built.** Staying after several changes of leader in a minute. A site that was starved has those too, and a leader that alone is slow must then still give up at once.

**Test.** `ASiteThatIsSlowAllOverKeepsALeader` is expected to fail.
