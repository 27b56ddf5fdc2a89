# Healing: the copies of a node that stays away are rebuilt with no command

## The problem

After a host was lost for good, its shards had one copy until an operator ran `drain`. A second loss then stopped their mail. [Rosters](rosters.md) could already move any copy, but only with an operator's signature.
[The format's page](../../docs/formats/rosters.md#rebuilds) has the rules that came of this.

## Who signs

All were judged by reading. Only the last was built.

| Option | Outcome |
|---|---|
| The leader alone | The first plan. Any node can take the lead through etcd, so one misused key could have had every shard of its site copied to itself. It could also have named members that hold nothing. |
| The member that stays, alone | It has the data anyway. But a node that missed earlier rosters cannot tell who was a member, without a chain of them all. |
| **That member and the successor** | Each checks the order against its own view, so one of the two is honest. The leader only chooses, and swaps. |

One misused key can now do this, and only while the config has `rebuild_after`: move the other copy of a shard that it holds, change that shard's third voter, and, as the leader, take the copy of a node that has truly stayed away.
It can also hurry or undo a rebuild, and call itself stopped. An old copy is deleted only once both members vouch for theirs, as before.

A node that refused every such order under "never" could disagree for good with one that took an order just before that reload. So the edition that ends the setting still admits them, and only the signers refuse.

## Whose clock

The member that stays watches its partners and third voters itself, and the leader asks it. A clock at the leader would begin again with each new one, and the signer could not trust it.
A restart of that member does begin it again. The price is one small request to each such node, ten times in `rebuild_after` and at least every 5 s.

## A planned stop

| Option | Outcome |
|---|---|
| The seal's cause in the shard's key | Only owners have one, and the standby has none. |
| A key in etcd for each node | etcd may stop with the host, and may forget either the stop or the start. |
| **A mark that the node signs, and that spreads like a roster** | Chosen. The same message marks a drained node. |

A node that reaches nobody as it stops leaves no mark, and is rebuilt. So is one that was stopped before the config had the setting.

## A quarter of the site

Nothing is ordered while at least two nodes that hold copies are away, and they are a quarter of the site. So one loss always heals, if there is a spare node.
A node that is away and holds nothing is left out of both numbers. Once the outage ends, the leader waits as long again, up to `rebuild_after`: otherwise the last host of a rack to boot would be rebuilt at once.

## Wrong guesses

- **Replacing the members is enough.** A shard whose third voter is gone cannot be handed over, and the order of nodes likes to pick the very node that has just left. So a roster can name that voter, and a lost one is replaced by itself.
- **The rest after two unasked handovers already spared a new heir.** It counted handovers, whoever got the shard, so the third lost host would have waited 10 minutes. An owner now lists the last four before it.
- **Any config that has the setting will do.** Two of the first 40 seeds rebuilt a copy before the group had accepted one. A node that runs on its own file loads no rosters, so after restarts only etcd knew of the order.
- **A roster of one shard does not touch another's handover.** Each made the leader forget all that it knew of absent shards, so their 5 s began again: 5 of 100 seeds. Now only the stand-in of a shard whose own nodes change starts again.
- **A second is enough to tell the site of a stop.** With six labs on two cores, 1 of 7 stops was heard by nobody. A node now goes on for up to 10 s while a machine has taken its call.
- **A promoted site can fill a joiner beside the leaver.** Until the rejoin its owner has one sender. The leaver is away anyway, so the joiner takes its seat at once, and `restore` still asks the leaver.

## Seen

- Of seeds 1 to 200, 89 rebuilt a copy, and none failed.
- `tests/hosts/long_healing.py` loses three of 16 source hosts in turn, and a standby host, at 600 writes a second. With four cores to itself it passed three times of three, in 135 to 162 s.
  With two or three copies on four busy cores, and with six copies of a lab of six hosts, no lab came up in time. Whether the watch of a `rebuild_after` of seconds adds to that was not traced.
  So it is not among the tests that always run. `Healing.ThreeOwnersAreLostInTurn` is.

## What is left

- A shard whose two standby copies are both gone is not rebuilt, as no member can sign or feed. Neither is one whose owner was not handed over. `status` says so.
- A site of two has its third voters in the other site, and those are not replaced. A site of three has none to spare.
- A node that answers is not away, though its disk has failed.
- The room that a copy needs leaves out its history and snapshots. A joiner that runs short is undone, and is tried last.
- To remove a node, the file must still name another home for its shards. `drain` lists those.
