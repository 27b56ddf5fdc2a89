# W42 and S31: seeds of the last sweep that fail (open)

**Found by** the simulator, among the first seeds from 4200001 on, on dd7b818. None was tried on real processes. They were found too late
for a fix, so each has an expected-to-fail test, which replays only while the product's timing stays as it is.

| Id | Seed | The verdict | By its log | On f0cbeae |
|---|---|---|---|---|
| W42 | 4204165 | A shard serves a content that it never had | The only source host got an empty disk, its etcd went back four times, the only standby node got an old disk, and the link was cut. Probably nobody was left who knew of the writes, as in [W29](w29-disk-from-the-last-moment.md). That was not shown. | Fails alike |
| S31 | 4203015 | A handover never ends | A promoted node's disk is old or empty, and status asks for a `restore`. | Fails alike |
| S31 | 4203706 | A handover never ends | The same, with an error in the shard's `witness`. | Passes, with other timing |
| S31 | 4203646 | A switchover fails | It says that the old source gained a volume, and asks for a salvage and a rejoin. | Fails alike |
| S31 | 4204269 | The sites never become equal | A source shard does not ship: "staging index … is damaged". | Fails alike |

Whether the product or the simulated operator is at fault in S31 was not traced.
