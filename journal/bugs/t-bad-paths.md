# One machine's bad paths held the whole image back for good

**Found by** the tester `core`, on real processes. Each lost over 46 s in a disaster, while the newest image went on.

| The fault | Cause | Fix |
|---|---|---|
| A host's network adds over 20 ms, and it has readers | A patient cut held for 20 ms at most, so a reply spoiled each one. | It may hold for two round trips, and the leader waits for that. |
| A host loses its site's nodes but not etcd; so too [a source of two](s11-s04-partly-cut-off.md) | It went alone, and was in no cut. | It reaches the leader through a standby node (`source/far_cuts.h`), and is then the case above. |
| A host's or a standby node's route to the other site is thin | Only a closed channel made a shard try another way. | One that is left behind and waits for receipts tries its other copy and a carrier. |

**Not built.** The host could seal itself, and be stood in for. That stops databases that work, for as long as the fault lasts.

**Tests.** `BadPaths.*`. Each fault's test failed with its fix turned off. The finder's scripts then lost 14.0, 13.9, 0.0 and 0.0 s (slow network, no peers,
thin standby, thin host), in one run each, and every image passed the checker.

**Cost.** A cut needs one host to hold its replies for as long as it is unsure of the other's clock, so P2 and the 2 ms cannot both hold here. That host's replies
wait up to two round trips once in 15 s, and the newest image stands for about a second meanwhile. The whole image's lag swings up to about 20 s. A
standby node that carries the channel is trusted with it. A change of copy can cost a cycle by reference its progress.

**Left.** A shard whose backlog trickles through is never left behind, and so keeps its route: by itself it cannot tell that from a slow link, where a
change of copy would only cost progress. A round trip of over 250 ms, which by way of the standby is a link of over 125 ms. A host whose every path loses large packets. Status does not name a standby node with a thin route.
