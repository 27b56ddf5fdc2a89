# R4n: a sound disk was condemned when etcd had forgotten its seal and its peers were silent

**Found by** the redesign's own notes.

**Cause.** A power cut took records that a stand-in then shipped from the neighbours' tails. With the key gone, only the peers can lead
the node to those. If they were silent, the standby was ahead of the disk, which was stored as lost for good.

**Fix.** If the standby's position is a stand-in's, in the disk's last run, and a peer is silent, the shard stores that position and
stops without blaming the disk. It serves at a later start only if it has got that far, so a link that is down then hides nothing.

**Test.** `WrongDisk.ASoundOneIsNotTakenForOldWhenEtcdForgetsItsSealAndItsPeersAreSilent`.

**Cost.** It takes a restart of the node. The shard's state gained two fields.
