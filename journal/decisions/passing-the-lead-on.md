# A leader that stalls names its successor

**The problem.** Every cut and every commit waits for a leader's loop. On [separate machines](../measurements/where-the-time-goes.md) a few nodes lose one or two cores to other tenants at any time.
A leader went only once stalls of over 50 ms took a quarter of its time, or no node could follow its clock. It then fell silent, and whichever node was first took the key, however starved.

**The rule** is in [the site's format](../../docs/formats/site.md#passing-the-lead-on). The leader compares its stalls with its followers', and goes once the excess outweighs a change.
It names the follower that stalls least, which a busy host seldom is. All nodes shake hands with that one beforehand, and switch together.
This replaces the starved leader's silence and slow rewrites, and the resignation that left a site with no leader. Pleas stay, since a leader cannot tell a parted node from a dead one.

## What a change costs

The lag in ms, in `tidemark-scale` with 60 hosts on the jittery network, 6,000 writes a second, 12 s, seed 1. A patch made the leader resign or stand still. A calm second peaks at 91 to 127.

| | Before | Now |
|---|---|---|
| A sound source leader resigns: the peak | 503 | 150 |
| The source's leader stands still for 80 ms of each 200: each second's peak | 168 to 181; it stays | 255 at the change, after 2.1 s; then 144 to 149 |
| The standby's, for 90 ms of each 200: the peak | 556, at an unplanned change | 181 or less at the change. Then 274, as its copies give up their streams. |
| The standby's, for 60 ms of each 200: each second's peak | 130 to 151; it stays | Mostly 135 to 139, and at most 160 |

**A starved node costs most of that as a follower too,** since its shard is part of every cut. And the model charges nothing for the leader's work or for handshakes.

So `experiments/scale/starve-the-leader` stopped real leaders for 80 ms of each 200, with 12 hosts on four cores of a busy machine. These are leads, not figures.

| The source's leader; ms | At the change | Each second's peak afterwards |
|---|---|---|
| Before; one run | It stays | 185 to 259 |
| Passing the lead on, with no spare connections; three runs | 697 to 1,058 | 133 to 202 |
| With them; one run, and one at 50 ms of each 100 | 413; 457 | 150 to 219; 152 to 354 |

Handshakes were 0.55 s of a gap of 0.62 s in the cuts. They queue for one background thread, four from each node.

## What failed

| Tried | Seen |
|---|---|
| The old leader closes its channels once it has heard its own announcement | Others' copies were lost with the channels, and the change cost 402 ms in the model. It now keeps them for 1 s. |
| Comparing the leader only with the median | With 36 nodes on four cores, each leader stalled for 17 to 32% of the time, where 3 to 5% was usual, because it had more to do. The lead moved every 10 s. Now the best follower must be 30 times better, and in one such run nothing moved. |
| Counting 0.5 s of every pause | Three everyday stalls cost the lead, and `EverydayStall.OfTheLeaderKeepsItsLead` failed. |

The beats' own timer was not used for the measure: at 100 ms it would fall into step with a scheduler's period.

## Costs, and what is left

- Each node has a timer of 25 ms, and reports once more in each second.
- A successor that has just died costs up to 1.3 s with no leader.
- On a crowded machine a leader goes only once it stalls for 60% of the time. In one run above, at 50 ms of each 100, the standby's stayed.
- Over 60 hosts each node has fewer than four spare connections, and over 240 none.
- A leader that was not named still has 22 s to settle, with 60 hosts. If it is lost meanwhile, the election takes 4 s. A named one has 2 s.
- Followers of 0.3.0 report no stalls, so during an upgrade the lead may move although all nodes are starved alike. In two labs of mixed releases it did so in one, and a leader that alone was stopped went in both.
- A new leader's pacer begins anew. What that costs on a full link was not measured.
- Only the loop's stalls count. A node whose network alone is slow goes as before, when no node can follow its clock.

**Tests.** `StallingSite.*`, `Followers.*` and `SpareConnection.*`.
