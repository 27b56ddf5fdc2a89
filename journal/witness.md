# A witness, and a promotion with nobody awake

## The problem

From the standby, a cut link and a dead site look alike. So a disaster waited for a person, a cut-off source went on taking mail after a
promotion, and a site that regained power with the link down needed `confirm`. [The format page](../docs/formats/witness.md) has what was built.
The options below were weighed on paper; only the chosen ones were built.

## Who may begin an epoch

| Option | Outcome |
|---|---|
| The operator's key on a standby host | No: it can also change the config and read every volume. |
| A key that may only promote, in a daemon of its own | No: one more service to keep alive on the night that it is needed. |
| That key on every standby host, since any may lead | No: whoever has a node's key then has this one beside it, so one host could begin an epoch. |
| Two standby nodes sign, each only if its own config sets `promote_after` and it saw the silence itself | Chosen |

The operator's authority is the config. Two nodes could already bring the others into an epoch by saying that they are in it, so their signatures
give no key a new way into one. They are the same rule in writing, which an old source that reaches only the witness can check. The price: a standby
of two nodes with one down waits for a person.

## What a renewal writes

The lag must be judged up to the last renewal by anyone, so the standby has to see renewals.

| Option | Outcome |
|---|---|
| Only read | The standby cannot tell a live source from a dead one without refusing it. |
| A key for each node | 100 writes a second, and no one swap both checks them and refuses. |
| The source's leader renews for all | Writes would stop when the site's etcd does. |
| One counter, which a node raises only if nobody has since its last look | Chosen. The refusal is a swap that checks it, so a live source is never refused unasked. |

A simulated site of 100 hosts, 45 ms from the witness, writes at most twice a second. At the standby, all ask the same two nodes, and one reading of etcd answers many.

## Holding an epoch before it begins

Storing the signed epoch before the deciding swap would fence the source by an epoch that may come to nothing, and the source would pass it on.
So an announcement names none. It only stops the vouching, and any later commit proves that the swap can no longer land.

A switchover announces, but does not outwait leases: it has just seen that every shard is stopped, and 4.5 s would be most of its downtime.

## A witness that is not what it was

Asking the standby, by way of the witness, at each start would be proof against every restore and every `--without-witness`. But a source could then
not start while the standby is dead, which is half of the point. Instead there are three guards: the mark that each site remembers, the founder's signature,
and a wait in which a promoted site can mend the witness. The source never founds it, since a cut-off source would vouch for itself.

Time in which the standby could not read the witness does not count towards `promote_after`, since a live source may not have reached it either.

## Turning it on and off

A node that has missed the reload answers without a lease. Hence `bound`: the standby acts only once every source node has said, in both places, that it does not.
For the way back, each node could have taken its own name out, but would have had to remember across restarts that it had not yet. `reload` does it for all, first.

`confirm` was first meant to waive the lease of a source that has lost both. But it is also run for other reasons, and a standby may promote itself a second later. It waives nothing.

## What went wrong

- A reply that a cut holds left without a second look at the lease, so a process paused in those 2 ms would have answered after a promotion. Found by reading.
- A refusal counted as abandoned 20 s after the key's last write. Withdrawing an announcement is a write, so an interrupted `promote` stopped the source
  for over 30 s. The time now runs from the last refusal.
- Such unwatched time first counted as time in which the source may have renewed. One gap of 4 s then put the lag over its bound for good.
  The lag is now judged from when the counter's present value was first seen.
- A reload added a second standby node while the only one promoted itself. It decided with one consent, and then refused its own epoch for lack of two.
  A try now begins again when the site's nodes change, and a node always honours its own consent.

## What is left

- A machine that is frozen with all its clocks wakes with the rest of its lease, as in [the read lease](lease.md).
- A witness cannot know of a promotion that skipped it, or that a restore to just before it has erased, until the promoted site reaches it.
- After a failover the witness is the only grantor until the old site runs again. If it is emptied then, nobody can found it.
- An old source whose config lacks a signer is not fenced through the witness. It has no lease all the same.

`src/node/tests/witness_test.cc` and `self_promotion_test.cc` have the scenarios, and `tests/test_witness.py` those on real processes.
