# Placement, and racks

## The problem

An owner is to change within an epoch, and a source site is to hold a local copy. But the owner was worked out in
15 places, each from an epoch and a home that the caller picked: some took their own site's home, and some the source's.
"The next by name" was written three times, for second copies, mirrors and the peers that keep notes. And hosts with
neighbouring names usually share a rack, so the loss of one rack took a host with both its mirrors, or both copies of a shard.

## The shape

| Question | Answered by |
|---|---|
| Who serves this shard in this epoch, who mirrors it, who keeps its notes, and where are its other copies? | `group::Placement` |
| Which disks of a site hold it, whatever the epoch? | `Config::copies_of` |
| In which order does a node choose others? Both of those rest on it. | `Config::neighbours_of` |

`copies_of` stays apart from the epoch, since `doctor`, the checks at start-up and the lines of `verify` need it before they know one.
A move to a node that is neither copy will have to change the home, or give those callers a record.
`Placement` is a view and not a struct of lists, since most callers want only the owner, and the lists cost a pass over the site.

## Which node of another rack

From a model of each rule. Load is the most nodes that have the same first choice. Moves are the first choices that change when one node joins
the first of five racks of 20, with a name at its end or in its middle.

| Rule | Load, 5 racks of 20 | Load, racks of 20, 1, 20, 12, 7 | Moves |
|---|---|---|---|
| The next by name that is in another rack | 20 | 20 | 0, 0 |
| The highest hash of both names | 4 | 4 | 3, 1 |
| All nodes in a ring, rack by rack, shifted by the largest rack | 1 | 1 | 80, 80 |
| **The Nth node of a rack takes the Nth after that rack** | 1 | 3 | 0, 18 |

A first choice holds a second copy of whole volumes, so load is disk: the obvious rule, and the hash, need 20 and 4 times the room on some node.
The shift would rebuild most of a site for one new node. The chosen rule is "the next by name" when every node is a rack by itself, so a group
without racks needs no code of its own. Racks are ordered by their first node's name, so renaming one moves nothing.

Later choices step by the rack's size. With equal racks, that puts the two mirrors in two racks, and a shard that loses one need not try a whole dead
rack before it finds another. Demanding a third rack was rejected: a new rack with one node would mirror all of another.

The peers follow the mirrors, since a returning node learns of its fenced tails from them, and a stand-in asks them about the seal.

## Changing racks

A reload already moved second copies safely when a standby node came or went: it asks for `--yes`, and keeps a good copy. Racks use that. These were missing:

| Hole | Now |
|---|---|
| A node takes its own entry from its host's file, so it would have placed copies by another rack than the rest. | `rack` is the group's, like `site`. |
| Only the owner objected to losing a shard that it serves from the second copy, and it may be away. | Every node objects. |
| Only the standby's copies were listed as given up. A promoted site's second copy is its only other image, and a deposed site's may hold writes to salvage. | Refused until the rejoin has ended. After it, they are listed and need `--yes`. |
| A source node that is away cannot tell new peers its position, so nobody would ask those that know it. | Refused, by the leader. |

Adding or removing a node is not refused for the last two, since a promoted site must be able to replace a host. In a site without racks it does not list the source's copies either, as before.

## Tests

`src/platform/config/tests/racks_test.cc` fixes the order, `src/cluster/node/tests/racks_test.cc` has the reloads, and `tests/hosts/test_racks.py` loses racks of real processes under load.
Without `--racks`, its source test fails: not every shard of the three lost hosts is stood in for.

Two wrong guesses showed in the simulated reloads. The standby's leader took every source node for away, and a standby's record never says that the rejoin has ended.
So a node judges both only for its own site.
