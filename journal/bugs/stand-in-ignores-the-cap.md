# A dead host's backlog ignores the cap (N77)

**Found by** the tester of the core, on dd823161.

**How it showed.** With a cap of 2 MB/s, a host with a backlog of 200 MiB was killed. The link then carried up to 140 MB/s. Nothing was lost.

**Cause.** `takeover::TailShipper::pump` had no `bandwidth::Allowance`.

**Fix.** The courier to the standby has its shard's allowance, and keeps to it while there is a cap, from the config or from `limit`.

**Not chosen.** Pacing it without a cap too: every cut waits for that shard, so it is the one to go first.

**Cost.** Under a cap, a dead host's backlog takes its size divided by the cap, uncompressed, and the handover waits for that. `tidemark limit` can lift the cap.

**Test.** `StandIn.KeepsToTheCap`.
