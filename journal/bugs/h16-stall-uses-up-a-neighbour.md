# H16: with etcd down, a stall used up a neighbour for good

**Found by** a tester of the earlier fixes. A sound host answered no write until etcd returned, and status said `serving`.

**Cause.** A link never reopens, and only etcd could let a shard go alone. The shard hung up on a neighbour that was silent for
0.6 s even when its key could not drop it. Every other loss of a link was final too, such as a stall of the host itself.

**Fix.** A link that the key names is not closed for being late. When one does close while etcd fails, the shard asks its neighbours
to release their tails. A takeover needs every tail fenced, so one tail that is destroyed unfenced rules it out, and the shard
may answer alone. It also asks when the key may name a single tail: my first version hung
after a swap in doubt had struck the stalled neighbour out. `serving` is false while a shard is cut off, sealed, or on a disk that hangs.

**Not built.** Resuming a tail on a new channel: a link that fell behind the journal, or a neighbour that restarted, would still be
used up. Taking "I have no such tail" for a release: it may have been fenced on a disk that was then wiped.

**Tests.** `WithoutEtcd.AnEverydayStall…`, `…InDoubt`, `…ItselfHasStalled…`, `…WereAwayForLong`, `…DieInTurn`, which failed without the fix.
`AHostThatWasReleasedIsNotTakenOver` and `AHostThatWasTakenOverIsNotReleased` hold the two sides of the rule.

**Cost.** One message in the mirror protocol, which an older neighbour refuses. A host that was released and dies before etcd is back
is not stood in for. Before, it could be, if its lost neighbour had only been cut off.

**Left (H14).** Both neighbours die at once while etcd is down. The shard cannot tell that from being cut off and taken over, where
an answer would be a write that every later cut lacks. Both look the same from the host: its neighbours and etcd are silent. In the second, a stand-in
passes cuts that hold other hosts' writes, which may depend on that answer, so P1 breaks. No timeout tells them apart, and a lease would need the host to stop
when it runs out, which is this wait. The standby cannot decide either, as a write never waits for the link. So the wait stays, and status says so:
`WithoutEtcd.AHostThatHasLostBothNeighboursSays…`.
