# W42 and S31: seeds of the last sweep that fail (open)

**Found by** the simulator: 22 of the 20,000 fresh seeds from 4200001 on failed, on dd7b818. One is [H15](h15-request-stalls-in-a-rejoin.md). None was tried on real
processes, and **no fix was tried**: they were found too late. The expected-to-fail tests replay only while the product's timing stays as it is.

| Id | Seeds | The verdict | By the log | On f0cbeae |
|---|---|---|---|---|
| W42 | 4204165 | A shard serves a content that it never had | The only source host got an empty disk, its etcd went back four times, the only standby node got an old disk, and the link was cut. Probably nobody was left who knew of the writes, as in [W29](w29-disk-from-the-last-moment.md). | Fails alike |
| W42 | 4213971 | A cut is wrong on a rejoining copy | The volume's checksums were struck in both sites. | Fails alike |
| W42 | 4213379 | A salvage has a content that the source never had | The promoted node had lost its disk and been restored, which has [misled the oracle before](../simulator.md#faults-that-last). | Fails alike |
| W42 | 4214967 | The rejoining site calls an added volume protected by a cut | Its promoted node had lost its disk, been detached, and been restored without that volume. | Fails alike |
| W42 | 4219169 | A cut is committed that no disk holds of a shard | The shard had just been added, with a new standby node. | Passes |
| W42 | 4200120 | A status says promotable, with no disk left | It came 67 ms after the second standby disk was emptied, so its answers were probably on their way. | Not run |
| S31 | 4200462 and 4 more | The simulated operator will not agree to a restore | The oracle cannot name the content of the planned cut. The product offered the restore. 2 of 4,000 seeds on 63bed32 did the same, each with a volume newer than that cut. | Not run |
| S31 | 2 | The simulated operator is stuck | Its `reload` removes a node that still runs. | Not run |
| S31 | 4203015, 4203706, 4205234 | A handover never ends | In the first two, a promoted node's disk is old or empty, and status asks for a `restore`. | The first fails alike |
| S31 | 4205116, 4211731, 4215188 | A shard stops, and asks for a restore | It has lost writes, and its neighbour its copy of them. | The first fails alike |
| S31 | 4203646 | A switchover fails | It says that the old source gained a volume, and asks for a salvage and a rejoin. | Fails alike |
| S31 | 4204269 | The sites never become equal | A source shard does not ship: "staging index … is damaged". | Fails alike |
