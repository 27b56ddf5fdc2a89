# R4c: a frozen site of one host understated its lag

**How it showed.** A virtual machine that is frozen without knowing it loses that time on every clock. The simulator showed a lag of
under 1 s for an image that was a minute old.

**Cause.** The first argument said that nothing in the site saw the time pass. etcd did.

**Fix.** `node::LostTime` reads the `Date` header of each etcd member, and watches the host's wall clock. A jump ahead may be a freeze or
only a step, so it measures nothing: while the node is alone in its site, a lag that spans the jump is unknown. A file keeps the moment
over a restart.

**Tests.** `FrozenHost.*`, for both sites. `EtcdClient.ReadsAMembersClock` has a real member.

**Not chosen.** Adding the jump to the boot clock: a false one at the source would date cuts too late.

**Cost.** In a site of up to three nodes, two reads a second from each node to each member. A forward step of a wall clock makes a lone
host's lag unknown until the next commit.

**Second fix.** A host that reached no clock that ran on still gave a figure. It reads all that it would have read with no freeze, so only "unknown" is
right in both runs. It now says that of any age over 1.5 s, once no etcd member on another machine has answered for as long.
`FrozenHost.SaysUnknownWhileNoOtherClockIsInReach` shows it. A site of one machine thus shows no lag in an outage.

**Limits, in docs/guarantees.md.** A freeze of under about 2 s, since etcd's clock shows whole seconds; one while the node is stopped; and the 1.5 s after one.
Adding 2 s to each lone figure would cover the first, and overstate every figure that `test_clocks.py` holds to 0.2%.

**Still open (K21).** `ALoneHostThatWasJustFrozenUnderstatesNoLag` shows 0.4 s for a minute. The cure is to answer each question only after a new exchange with another machine. Status, metrics and the page
all take the node's state in one turn of its loop, and would each have to wait. With etcd's whole seconds it would still miss a short freeze. A patch did that for `status`, with 300 ms of patience.
The scenario and `FrozenHost.*` then passed. But a lone host's lag was unknown as soon as its etcd was stopped. By reading, it would always be unknown where etcd runs on the same machine.
The node's own series in the metrics were not covered. Not kept.

## Two nodes that froze in turn (N134)

**Found by** a tester, on real processes. In an outage, each of two standby nodes froze for 10 s, and logged that. The lag was 22 s for a write of 31 s ago.

**Cause.** A node withdrew its ages only while alone, as the site's figure survives one wrong node. But an age spans the whole outage, so faults that are hours apart add up.

**Fix.** Each node says how long ago it noticed a jump. A figure that spans it can only raise the site's lag, which is unknown if no other is left.

**Not chosen.** Withdrawing such a figure always. After a harmless step of one node's wall clock, nobody would contradict the other's faulty clock.

**Cost.** If every node's wall clock, or an etcd member's in a site of up to three, steps ahead in an outage, the lag is unknown until the next commit. Commands of 0.2.0 ignore the new field.

**Tests.** `FrozenHost.IsNoWitnessForAnotherThatFreezesLater`, and `SiteLag.AFigureThatSpansAJump…`. The finder's script now gets "unknown".

**Left.** Two freezes that go unnoticed: under 2 s, or in a site of over three nodes until the wall clock is set (`TwoFrozenNodesOfALargeSiteUnderstateNoLag`). By reading, so do two of source hosts
in cuts that they had dated and not yet shipped.

## A frozen node's own metrics (N139)

**Found by** the same tester. One of two standby nodes froze for 8 s. Its metrics then understated the lag by that, just after it woke, and again as its partner restarted.

The fix above ended the second: the finder's script sees 7 wrong figures in place of 17, all in the first half second. **Left:** until it has surveyed again, a lookout serves its last view, aged by a clock that missed
the freeze. To serve no lag from an earlier view would drop the series at each slow survey. `AFrozenNodesMetricsUnderstateNoLag` is a known bug's.

## One rule for all three (K21, N134, N139)

**An age stands only if another machine's clock was read after the question.** That replaces "only while alone", and the rows above that are left open.

| Option | Verdict |
|---|---|
| One elapsed time for the site, which each beat carries and each node raises | It would survive restarts, and measure the freeze. But one clock that jumps ahead would move every node's for good, and each stored moment would need a new format. |
| Ask etcd before each answer | The patch above. Whole seconds, and nothing where etcd is stopped or on the same machine. |
| Ask two nodes' boot clocks, and etcd only for want of them | Chosen. It sees 50 ms plus a round trip, in a site of any size. |

`node::PeerClocks` keeps a channel to the next two nodes of the site, or else to the other site's first. A status waits 0.4 s for one clock, and 0.1 s for the second, as two guests of one hypervisor freeze together.
A lookout asks the same before it serves an aged view, so a slow survey still drops no series.
`ship::PeerClock` remembers the standby's last stamp before a jump, and dates earlier cuts by it. That covers source hosts that froze with a backlog.

**Tests.** `JustFrozen.*`, `FrozenInTurn.*` and `Lookout.ThatWasJustFrozenUnderstatesNoLag`. Three of them were the known bugs' tests.

**What the first try missed.** It dated each peer's question apart. A peer that started late then seemed to leave a gap of microseconds, and the lag was unknown in four runs of four.

**Cost.** Each node sends four small messages a second. A status takes one more round trip, which in a site of one or two nodes crosses the link. A host that reaches no other machine shows no lag.

**Left.** A freeze while the node is stopped or before its first comparison, or of all the machines that it compares with: nothing then saw the time pass.
