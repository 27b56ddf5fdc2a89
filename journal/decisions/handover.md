# Handing a shard over

## The problem

A host that lost its disks was down until `restore` had pulled them across the link. [Local copies](local-copies.md) held every answered
write, but nothing could serve from one. A change of owner must lose nothing, keep the group's cuts going, and never leave two nodes that
answer, also when etcd goes backwards.

A handover turned out to be a lossless restore with nothing to pull. The heir's store is grafted onto the old owner's positions, so the standby
goes on where it was, and every witness of an old disk works across the change. Nothing in it depends on the size of the volumes.

## Options

All were judged by reading, unless a test or a figure is named.

| Question | Not chosen | Chosen |
|---|---|---|
| Where the owner is recorded | A field of the site record: some 30 callers of `Placement` hold only an epoch. | In the epoch, outside its warrant. Hellos, refusals and testimonies carry the epoch, so each already tells an old owner. |
| What the shard's state says | One state for each role, with a migration. Or a flag. | Nothing new. "It served this epoch, and the record has a later owner" says it all. |
| The standby's proof | A mark by the old owner's secret. The local copy knows that secret, so the mark proves nothing more, and a standby that lost its disks could not check it. | The heir's certificate, and the signed config that makes it the local copy. |
| Who checks the standby's position | Its door. An heir that had to be restored could then never ship. | The heir, from the first ack. |
| Graft, or tell the standby first | The standby first: a promotion in between would name a last owner that has nothing to salvage. | Graft. The wait for the standby is then part of each start under `HANDING_OVER`, and needs no state. |
| How the old owner stops being one | It waits until the heir serves. | At once. It is then a local copy at the seal, so the way back from a dead heir is the same mechanism. |
| Its writes past the seal | Truncate them. After a restart the volumes may hold any part of the journal. | Compare by trees, and set aside what that overwrites. This keeps more than the unanswered writes. |
| Back and forth | A rest after every handover, which would leave a second real loss unserved. | A third unasked one waits until 10 minutes after the second. |

A store that applied all it had waited up to 2 s for its next checkpoint. `come_to_rest()` asks for one at once. In the simulator, with a round trip
of 21 ms, a test holds an ordered handover to 1.5 s, and one after a lost host to 24 s.

## An etcd that goes back

[A vote](votes.md) has since replaced all of this section, and the wait for the standby.

The swap in etcd decides, and cannot be the only memory of it. An old owner that meets its own old value would swap it, and answer.
So an owner that may have been handed over needs the word of its heir or of the standby. That costs P4 an exception: with the link down
and the local copy away, a shard that restarts waits for `tidemark confirm`.

What is left: a machine whose clocks were frozen believes in its lease. If it wakes cut off from every node, and reaches an etcd that has
just gone back, it goes alone and answers until it reads the key that the heir has written again.
And an old owner that reaches only an etcd which has the heir's note, but not its key, stops and calls its disk old until it hears another node.

## Wrong guesses

- **Ask for that word before the swap.** The owner can freeze between the two, for as long as a handover takes.
- **Ask only at a start.** A frozen owner never starts. It asks whenever it changes its key with no lease left.
- **A closed link has no lease, for this too.** Then the death of a shard's last mirror stopped its writes for a whole outage of the link.
- **Any local copy's word will do.** An empty disk may have replaced the one that served.
- **The highest number always wins.** A handover that only a dead heir knew of came back hours later, and deposed an owner that had answered
  since. That owner now takes the next number, if the standby has its writes past the seal. "If it has answered past the seal" would let a wrong
  `confirm` depose an heir that really served.
- **A seal's `durable` is no later than its end.** The disk can be ahead of the mirrors, so the heir was judged to lack writes.
- **A hung disk seals itself.** Only if shipping needed it, so a shard whose journal hung would never have moved.
- **A newly promoted owner asks too.** `IsBarredAfterAPromotion…` showed a switchover that reported exports which took no writes yet.
- **An old owner reads its key first.** In seed 259 of `--with moves` it met the heir's note first, and called its own disk old.
- **Close its front end while it reads the key.** An export that was opened just then crashed the node. It reads the key only if it has no lease, and so answers nothing anyway.

## Not built

A move to a third node, and a copy that is rebuilt elsewhere unasked. Which nodes hold a shard follows from the config alone, in about fifty places.
A reload that makes the heir the home gives the shard a new local copy, and lets the lost host leave.

A local copy that is catching up is not exact, so a loss of its owner just then still needs a `restore`.
