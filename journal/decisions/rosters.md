# Rosters: a copy moves only by order, and never before its successor exists

## The problem

The order of names in the config fixed where every copy lay. A new host got no load, and a shard could move only to one neighbour. A reload that added a host or named racks ended good copies
before their successors existed (N161), raced handovers and switchovers (N125, N127), and left the old files behind (N162).

## Where the roster lives

All were judged by reading. Only the last was built.

| Option | Outcome |
|---|---|
| In the signed config, with a reload for each step (`experiments/unreleased/move-to-any-node.patch`) | Only an operator can take a step, so an interrupted move hangs. A standby's move needs the source's etcd. A handover can overtake it. |
| In the site record, so that one swap decides commits, promotions and members | The first design. But that record goes to and from every node 40 times a second, and into each superblock: 120 rosters would add about 7 KB. It is replaced at each epoch, and neither the other site nor a node without shards stores it. |
| In the voters' register, signed by the owner | It does not cover the standby, and a misused node's key could name any heir. |
| **A table of its own, which travels with the config** | Chosen. Both sites and every command already ask for the config. Nothing is sent or read until a copy has moved. |

The price is that a roster and an owner are decided in different places. So the design does not exclude those races, but makes each harmless.

## The design

[The format's page](../../docs/formats/rosters.md) has the rules. Four choices made it small.

- **A move has a third, extra copy from its order to its end:** first the joiner, then the leaver. Whichever a seal or a promotion names is still there. If that is the leaver, the move is undone.
- **The operator signs the order, and not the stage.** So the leader can finish it alone, and a misused node's key can put no copy anywhere. It can hurry or undo an ordered move, which deletes nothing.
- **A reload writes down where the copies are,** in its own edition. So it needs no second step, and a group that upgrades has no roster and moves nothing.
- **The old copy deletes itself,** by what the members tell it. At the standby it also awaits a later commit, which ends any promotion that counted on it.

Filling, and regaining snapshots and points, are what a wiped copy already did: a second `LocalFeed` at the source, and a second `Relay` at the standby.

## The model

`tests/models/votes.pml` with `NEW_PARTNER` lets the local copy change while etcd goes back. It has no error in 0.54 million states.

## Wrong guesses

- **A new local copy is only a new voter.** The model of a new third voter had passed, but there the heir is always the same node, which remembers that it inherited. After a handover to the leaver that etcd forgot,
  the old owner could name the joiner, and that would inherit from the old seal. Now only an owner that may answer names another heir. `NEW_HEIR_AT_ONCE` shows it.
- **A move can be undone at any stage.** An owner that went back to its old voters could win among two that had missed the joiner's handover. So a switch is never undone unless the leaver owns the shard, and a source's node stores a roster before it follows it.
- **The switch can end a standby's move.** The leaver may just have offered a cut that only it holds. So it stays promotable until the members have all that it offered.

## What is left

[Healing](healing.md) came later, with marks for drained nodes and a check for room.

- **Filling has no pace of its own.** A joiner that runs short is undone.
- **A stand-in starts again** when a move changes the standby's copies, which can delay a handover. The simulator times a handover only before its first move of a copy, so it does not show this.
- If an owner dies between the swaps of two shards that share a database, each can go to another heir. `move` brings them together again.
