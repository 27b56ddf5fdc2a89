# A far host missed most patient cuts, as its probes left in bunches

**Found by** repeating the system tests that come near their bounds. `test_a_host_that_is_very_far_from_its_leader_is_part_of_a_cut` allows a lag of 30 s, and saw 22, 26, 5 and 40.
In the last run no patient cut completed, which breaks P2.

**Cause.** A far node probes eight times in a round trip, and marked a cut a quarter of its quickest round trip early. That needs probes that arrive evenly, as they do in the simulator.
The lab delays packets within the host, as a full queue there would. `ss` showed three or four packets in flight on a socket with more to send and a window of 18, which fits TCP's limit on small queues.
A build that logged each exchange showed probes arriving in bunches, with round trips of 620 to 1,064 ms. Of five patient cuts, two completed:

| Failure | Why |
|---|---|
| No answer from before the cut's time to a probe from after the mark | That probe waited for the next bunch. |
| The holds ended before an answer from after that time | The same, at the other edge |
| The cut was opened after its mark was due | The node kept only four exchanges, all of one slow bunch, so its forecast jumped. |

**Fix.** A far node keeps 32 exchanges. It widens its forecast at both edges by their spread, up to one round trip, and reports the slower round trip, so that the leader gives more notice.
A far node's forecast only chooses when to mark and hold, so what it vouches for is as it was.

**Not chosen.** Delaying packets outside the host would make the lab's fault milder. Fewer probes would depend on the kernel's limit.

**Test.** `FarCut.IsPlacedThoughProbesLeaveInBunches`. The system test then passed 20 times in 20, with lags of 1.4 to 10.9 s.

**Cost.** Only on a host whose every round trip takes over 150 ms, and only if they vary. In the lab it holds replies for about 1.5 s of each 10, where it was about 1 s at each try.
The newest image stands about 2 s longer at each patient cut.

**Left.** With three such labs on four cores that other jobs also used, patient cuts completed, but the standby often missed them, and the lag passed 30 s. In one case the far host's part came after the others' next cut.
Not every miss was traced. The lab's fault also limits that host to little more than the rate at which it writes.
