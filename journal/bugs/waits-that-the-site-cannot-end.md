# Writes wait though part of the site runs (K36, K37)

**Found** in the design, and shown by `test_open_waits.py`. Both are open. These ways were worked through and not built, since each could let two nodes answer for a shard.

**A shard restarts with the link down and its local copy away (K37).** Only those two store a handover, and etcd may have forgotten it.

| Who would vouch | Why not |
|---|---|
| Any node that has run all along | A handover needs no third node. One that was cut off has missed it. |
| A neighbour whose tail was never fenced | A move, a stop and a hung disk seal without fencing. |
| A neighbour that has read the key without a gap | It would have to read all the time, and the proof would rest on its clock. |
| The owner's disk, after barring handovers when the link fell | A host that then died would never be handed over once the link was back. |
| A third node that must store each handover | Sound, but a site of three could then not hand over with that node down, and an heir of 0.2.0 does not tell it. |

Just after a handover, the heir needs the standby to store it for the same reason.

**Both mirrors and etcd are down (K36).** The host cannot tell that from having been cut off and sealed. The standby could refuse the stand-in, but the seal would stand in the site.
An heir that the operator confirms, and a restore, would take it for the end of the answered writes. Each would first have to ask the standby, which they must be able to do without.

**The whole group restarts with one of two standby nodes dead (N122),** as the tester of upgrades found on 62adc705. The survivor cannot know that its partner was not promoted alone while it was down itself.
Storing that it had seen the partner would not cover that gap. So this is the wait that must stay. `status` now [names it first](status-buries-the-wait-for-confirm.md), and the upgrade's steps warn of it.
