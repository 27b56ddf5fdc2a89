# One machine's bad paths held the whole image back for good

**Found by** the tester `core`, on real processes. Each lost over 46 s in a disaster, while the newest image went on.

| The fault | Cause | Fix |
|---|---|---|
| A host's network adds over 20 ms, and it has readers | A patient cut held for 20 ms at most, so a reply spoiled each one. | It may hold for two round trips, and the leader waits for that. |
| A host loses its site's nodes but not etcd; so too [a source of two](s11-s04-partly-cut-off.md) | It went alone, and was in no cut. | It reaches the leader through a standby node (`source/far_cuts.h`), and is then the case above. |
| A host's or a standby node's route to the other site is thin | Only a closed channel makes a shard try another way. | None: see below. |

**Not built.** The host could seal itself, and be stood in for. That stops databases that work, for as long as the fault lasts.

**Tests.** `BadPaths.*`. Each fault's test failed with its fix turned off. The finder's scripts then lost 14.0 and 13.9 s (slow network, no
peers), in one run each, and every image passed the checker.

**Cost.** A cut needs one host to hold its replies for as long as it is unsure of the other's clock, so P2 and the 2 ms cannot both hold here. That host's replies
wait up to two round trips once in 15 s, and the newest image stands for about a second meanwhile. The whole image's lag swings up to about 20 s. A
standby node that carries the channel is trusted with it.

**Tried and undone.** A shard that was left behind, and had waited 1 s for a receipt, tried its other copy and a carrier in turn. The finder's two
scripts with a thin route then lost 0.0 s. But the same signs show when the whole link is full or the machines are overloaded. In a run of
`test_resync_keeps_its_progress_while_the_link_flaps[1GiB-0B]` on an overloaded machine, a shard with a sound route changed its way three times in 14 s,
and the source was not streaming within 60 s. A change of copy can also cost a cycle by reference its progress. A fix must measure the other way before it
leaves this one.

**Not traced.** Two more tests failed in that run, and no shard was left behind in either, so the change of way was not their cause. The same test's `[0B-0B]`
shipped 1.56 times what was written. The `resync` benchmark stalled for 2 min, while both sites' etcd kept falling silent. All three passed three times
after the undoing, at a load average of up to 170.

**Left.** A thin route, at either site: by itself a shard cannot tell that from a slow link. A round trip of over 250 ms, which by way of the standby is a link of over 125 ms. A host whose every path loses large packets. Status does not name a standby node with a thin route.

**Later.** `BadPaths.ALeaderThatLosesItsPeersButNotEtcd` reached a lag of 25 s once other changes had moved its timing. While a host is far away, a patient cut
now comes after 7 s, not 15, so that host holds its replies twice as often.

## A thin route (K46)

**Fix.** As the undone attempt taught, the other ways are measured first (`ship/thin_route.h`, `ship/race.h`). The probe is a detour's knock with more bytes, so it
displaces no stream, and a standby of 0.2.0 answers it. The sign that starts a race is a queue, and not only a backlog: the pacer keeps a full link's queue short, so bursts and
drains on a wide link start none. The source's `status` names both ends of the route.

**Tests.** `ThinRoute.*`, of which three were known bugs' and one has a link that is slow for everybody, and `ThinRouteOf.IsNamedUntilItIsMended`.
The one with a trickling backlog took over half an hour once cuts committed, as the oracle built six images of 32 MiB at each. It now skips the holes of so large a volume until something strikes it.
So at the first commit after a strike it has no earlier image of that volume, by which to tell that a mark cost a good copy. No test strikes one.

**Cost.** On a link so slow that batches queue for over 100 ms, a race takes about 2 s of the shard's share, or 256 KiB, at most every 8 s and in the end every 64 s.

**Left.** By reading, a route is not suspected while the shard only compares digests, or while no other shard writes, so that the pacer fits the whole window to it.
A tester saw the latter once. In the simulator a lone writer left its thin route in every try with a round trip of up to 240 ms. At 300 ms it sometimes stayed, and at 400 ms it did, with other writers too:
the lag reached 40 s in 45, against 0.4 s on a sound route.

**On a long link.** A queue counted only above half the round trip, and the pacer keeps it near a third. It now counts from 100 ms on any link. A probe also spends
several round trips on its channel, which hid the difference between the ways. So a heat now has what the present way delivers in eight round trips. `ThinRouteOnALongLink.*`.
Races on a long link that is merely full are the price.

## A host that is over 250 ms from its leader (K47)

**Cause.** Holds were capped at 0.5 s. And with one probe in flight, the exchanges before and after a cut span three to five round trips, which must fit in the 1.5 s of the clock assumption.

**Not chosen.** A longer span of evidence. It would assume more of the clocks, and so trade order for progress.

**Fix.** A far node keeps several probes in flight, and vouches by cause and effect: an answer from before the cut's time to a probe from after its mark, and one from
after that time before any outside reply. Its own clock only chooses when to mark.

**Tests.** `FarNode.*` from 140 ms to 1.9 s, `FarCut.*`, `BadPaths.*Adds*`, and `test_a_host_that_is_very_far_from_its_leader_is_part_of_a_cut`, which was a known bug's.

**Cost.** Such a host holds its replies for about 1.4 round trips after each 7 s without a cut, and the newest image stands for five round trips or more meanwhile. Beyond 2 s, channels close as silent.

## A host that loses large packets on every path (K47)

**Cause.** Each new channel was answered, and ended at its first batch. No carrier could help.

**Fix.** The kernel's counts tell such a path from one that is down (`os/black_holes.h`). The node then sends in parts of 1 KiB, each with `MSG_EOR`.

**Not chosen.** `TCP_MAXSEG` must be set before a connection begins, so not for one caller of a listener, and a filter may see a packet before the offload has
split it. `tcp_mtu_probing` is a setting of the whole machine.

**Tests.** `BlackHole*`, and `test_a_host_that_loses_large_packets_holds_no_image_back`, which was a known bug's.

**Cost.** One `getsockopt` for each connection at each check for silence, and at each keep-alive. On such a path, a system call for each KiB, and a new stall of some seconds every 30 min.

**A regression, found by a tester.** At first any two peers limited all. So a fault of the link slowed mirrored writes of 256 KiB from 3 ms to as much as 14. Each site is now judged alone.

**Left.** Such a host may stay unmirrored: etcd's client still sends large packets, and a mirror's channel may be given up before it shows the fault. Neither `status` nor, usually, the log names it.

## A busy host that has lost its peers missed its patient cuts (N118)

**Found by** the lead, on real processes on a crowded machine: the lag reached 30.5 s.

**Cause.** The logs show three patient cuts that completed, 7 s apart, and no return of the shard. By reading there are two ways, and the logs do not say which it was.
The host had about 0.3 s to ship its cut before the others' next one was committed. And its journal held under a second of writes, so it may have shipped from the
spool, which keeps only every 32nd cut.

**Fix.** Such a cut gets a number that a backlog keeps, and once it is complete the others' next cut comes 1.5 s later.

**Test.** `test_a_busy_host_without_its_peers_keeps_the_lag_under_30_s`, which was a known bug's.

**Cost.** While a host is over 20 ms away, the newest image stands for 1.5 s longer at each patient cut. The first version did that from 2 ms on, which `TwoImages.AHostOnASlowNetwork…` refused.

**A second way.** A late host whose requests stalled for a second declined nothing, so the others' cuts did not pause for it. The lag reached 14 s. Now the leader itself
[gives no number](../decisions/placing-cuts.md) to the cuts around a patient one. `BadPaths.AHostThatLosesItsPeersAndShipsLateMissesNoPatientCut` passes eight seeds of eight.
It is weak evidence: it showed the bug only by its timing, and passed its own seed before this fix once it wrote instead of reading.

**Left.** A far host that also ships over 2 s late joins only when the standby happens to wait for it.

## What a tester found in these fixes

| Find | Done |
|---|---|
| In a site of two, a leader with 600 ms made the sound host hold its writes for 1 s. | Undone there: neither knows whose network is slow. So such a site's whole image still stands (`AFarHostOfTwoHoldsNoImageBack`, a known bug). |
| Races took a cap of 1 MB/s to 3.5. | Under a cap, probes count against it, and are at most a fifth of a second of the shard's rate. So only a route well below that rate is then found at once: the tester's, at half of it, took 39 s. The mean was then 1.00 MB/s. |
| With writers that wait for their replies, a host at 900 ms or 1.5 s was part of no whole cut. | A host that holds its replies declines nothing, so the leader stopped waiting for it. It now waits on. In one run at 900 ms the lag reached 24 s, as three of five holds were still in vain. 1.5 s was not tried again. |
| So it was with a leader at 600 ms that had resigned. It kept changing its route, as a direct probe has only 1 s. | Open. |
| A thin route is not left if no other host writes. | Open. |

## A far host of two (K47)

**Cause.** Neither knew whose network was slow, so neither held its replies, and the whole image stood.

**Fix.** etcd is a third party (`cut/own_network.h`). While its peer is over 250 ms away, a node times a read each second. If three in a row take half the peer's round trip,
the slow network is its own. A follower then holds for a patient cut, as in a larger site, and a leader gives up the lead.

**Tests.** `FarNodeOfTwo.*`. On real processes, with 600 ms on one of two hosts for 48 s, the lag reached 25 s for the follower and 16 s for the leader, in one run each.

**Left.** A path that is slow between the two hosts only. `AFarHostOfTwoHoldsNoImageBack` has that, as the fake etcd does not share a machine's delay. When it was made to, the lag stayed under 12 s.

**A far host that is starved besides.** With three labs on two cores, a host at 600 ms left the lag over 30 s in four runs of six. With four labs on four cores it did in none of six, and in one of six on 3833b579.
In one run of CI on a starved machine, that host's process ended with no line in its log. Those twelve runs did not repeat it, and the cause is unknown.
