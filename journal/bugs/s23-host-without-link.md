# S23: a host that lost only its route to the other site stalled the whole image

**Found by** the check of the promises, in every run. In 1 run of 10 the newest image stood still too, for 33 s. This file used to
say that it goes on.

**Cause.** Only a shard's own node ships it while that node answers writes. Stepping aside would stop its writes for a fault of the link.

**Fix.** The shard's own sender calls the standby through a neighbour (`ship/detour`, `carrier`, `entrance`). It signs a nonce, so
the standby knows the owner, and nothing above the channel changes. It needs no mirrors. A carrier must reach the standby
*before* a direct probe fails: in the other order, the end of any outage could start a detour.

**A rack with no route.** Carriers were tried one by one, about 6 s each. A shard now tries four at once, spread over the site
(`NoRouteOfARack.*`), which an outage pays for with four probes in place of one. If under a quarter of the site has a route, it can still take several rounds.

**The newest image.** A host is left behind only while others receive cuts or are full. A copy reported its offer only when a cut
came, and a full copy gets none. If every other shard's journal filled just after its last report, the leader never learned of it.
A copy now reports when it becomes full, and counts a full partner. I found this by reading, and made it happen in the simulator. The
failed run's logs were gone, and four runs of the old programs did not repeat it, so that it was this run's cause is an inference.

**Tests.** `NoRoute*`, `Stragglers.OneIsLeftBehindThoughTheOthersJournalsFillUnseen`. `no-link-host` of the promise check passes.

**Cost.** Two services. Each closed channel, and every few seconds of an outage, costs a shard a probe through a neighbour. The carrier
spends processor time on the stream, and is trusted with it. Its speed was not measured.
