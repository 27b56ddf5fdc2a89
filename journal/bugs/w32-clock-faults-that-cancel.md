# W32: two clock faults that cancel give a wrong cut (an assumption)

**Found by** the simulator, with `upset-clock-often`.

**Why no check can mend it.** A node vouches for a cut from an exchange with the leader before it, one after it, and its own
clock's readings at the requests between. Let its clock jump by *d* after the first exchange, and by *-d* before the second.
Every reading is then one that a sound clock gives in a run where those requests came *d* later. In that run the cut is right,
and in this one it is wrong. The node sees the same in both, so any rule that passes the one passes the other.
More exchanges shorten the gap that both faults must fit in, and never close it. The wall clock is derived from the same counter.

**What would.** A cut that uses no clock: every node holds its replies until it has heard that all have marked. That was
[built and measured](../decisions/barrier-cut.md). Within the 2 ms it completed 0.7% of its cuts on 60 machines, and the lag's p99 was 15 s.
So this is no proof that nothing fits the 2 ms. It shows that clocks cannot, and that the one method without them did not.

**Other ways that were thought through, and not built.**

| Idea | Why it is no fix |
|---|---|
| Decline a cut if the clock ever seems to skip between the exchanges. | A jump must count from the time that a dependent write takes, about 0.1 ms. Every sleep and every preemption looks like one. And a stall of the node and an equal one of the leader cancel with no skip. |
| Notice a timer that fires early by the clock. | That would pass the simulator, whose timers keep true time. A real host's run on the faulty counter. |
| Check each write against the neighbour's clock, on the mirror's round trip. | It takes more faults to cancel, and no more than that. An unmirrored shard has no such trip. |

**A bound for any method.** With no trust in clocks, only a message orders two hosts' events. A cut is right only if no outside answer
of one host precedes an inside request of another, and clients talk unseen. So for each pair a chain of messages must lead from the one's last
inside request to the other's first outside answer, and answers wait meanwhile. On busy hosts that is the worst one-way delay of 3,540 pairs,
stalls included, within 2 ms. The barrier takes two such delays, with 60 messages each. Sending to all would take one, with 3,540; that was not measured.

**Left.** It is an assumption in docs/concepts.md. `tidemark-sim --with=upset-clock-often` shows what breaking it does.

**The method of far nodes** [uses no clock of the member](t-bad-paths.md), and was weighed for all nodes. It holds for 1.4 round trips and needs eight probes in each, which at 0.2 ms is 40,000
a second from every node. And two faults of the leader's clock could still take it past a cut's time twice.
