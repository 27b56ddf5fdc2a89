# R4b: a seal that only etcd saw broken (open)

**How it shows.** A node unseals while it reaches etcd and no other node, and answers writes. The whole site loses power,
etcd is restored from a snapshot with the seal, and all but that node return. A cut then passes its writes.

**Why the survivors cannot tell.** Only the node's disk and etcd's lost revisions need hold any trace of the unsealing. To the
others, the site is then as in `StaleSeal.IsNotFearedIfNothingWasWrittenSince`, where standing in is right and is demanded.

**What would mend it,** each at the price of another promise. None was built.

| Change | Price |
|---|---|
| An unsealing node answers nothing until a peer has saved its note. | Its volumes stay down while its peers are; in a site of two, for one failed machine. `StaleSeal.FromAStaleReadLetsNoCutPass` demands that it answers. |
| Nobody stands in on a seal unless a running node saw it made. | After a site's restart with one host away, the whole image stalls, though nothing went wrong with etcd. |
| The leader saves each serial that it reads. | It passes the scenario, but not one in which the others were down while the node unsealed. |

**Left.** It takes a restored etcd, which docs/etcd.md forbids, on top of three faults.
`ASealFromASnapshotLetsNoCutPassThoughNoPeerSawItBroken` is expected to fail.
