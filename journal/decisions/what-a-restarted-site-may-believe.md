# What a restarted site may believe

## The problem

A site whose disks and etcd were put back is, byte for byte, one that lost power at the time of the backup. So each rule that spares a power cut a command
lets a restore lose writes. Earlier rounds chose availability ([N153](../bugs/w33-unconfirmed-source.md), [N193](../bugs/holes-beside-the-vote.md)).
Now the site waits, within two bounds: neither a rolling restart of etcd nor a power cut of one site, with the other answering, may need a command.

The options were judged by reading. Only the chosen ones were built.

## The standby's word

| Option | Outcome |
|---|---|
| No word after a refill until commits have gone on, as for an empty disk | A deposed site commits nothing, nor does a rejoin for hours. So a power cut of the promoted site would need `confirm`. And that evidence is in memory, so each later upgrade would too. |
| Doubt only an *emptied* etcd | It spares a power cut of both sites, but a backup of etcd passes. |
| **Ask the source whether it has the word, and note that in etcd's list of runs** | Chosen. It works in every role, and outlasts restarts of nodes. 0.3.0 answers the question already, and keeps the field. |
| Treat a list without that note as doubted | Every upgrade would need `confirm`. So the leader marks the doubt, and the first list in an etcd of an older release has none. |

## The owner's claim

| Option | Outcome |
|---|---|
| **After a break of etcd, the local copy or the operator** | Chosen. |
| Or else the standby, if the link is up | The handover may have come in an outage. To the standby, that outage and a power cut look the same. |
| Or else all other nodes of the site | Nothing makes a third node store a handover, and a site of three has no other. |
| No handover on one vote | It ends N193 but not U6, and ends handovers in a promoted site of two. |

## The waits that stay

**One host stays dead after a power cut (U3).** Its mirrors' memory is gone, so only etcd says that it was still mirrored, and a backup would say the same.
The wait now also covers the databases whose local copy it has. One command ends both.

**All nodes restart, and one of two standby nodes stays dead (N122).** The audit proposed that the survivor speak if etcd has had no break since it last saw its partner.
But `promote --without-etcd --without-node` works while etcd is only out of reach, and leaves that evidence whole. `AnEtcdAndANodeThatBothMissedThePromotionGiveNoWord` is that run,
and the survivor sees nothing else in it than in N122. To mend the wait would let a deposed source serve.
