# A removed host that booted again served its old databases

**Found by** the tester of the operator's tools, on real processes.

**Showed:** a host was removed with its database, which was then added on another host. The old host booted, as its unit was still
enabled. It logged that the config had no such node, and served on. `/serves` was 200 on both hosts, and a write that it answered was lost.

**Cause:** a node treated its own removal as one more config that it could not take. The others gave a stranger their word
that it was a source. And only a name that returned in the same shard counted as given away.

**Fix:**

- A node first gives way to a later config, and only then sees whether it can take it, or is too busy. It withdraws each volume whose
  name is another's in any shard. If the config lacks the node, it withdraws all, stops, leaves the election, and stores its removal.
- The service `notes` takes no call from a node that the config lacks. That also holds a removed host that still runs 0.2.0.
- A word comes with its giver's config version, and counts once the asker has heard of that. Without this, a host that had stayed
  in the group but lost its shard served until its poll chanced on a running node.

**Rejected:** storing the removal as the node's config. The node would forget which volumes its disks hold.

**Cost:** a node that has missed a reload starts up to one poll later, and more if most nodes are down. An unmirrored host that is
cut off hears nothing, so the plan of `reload` now says that `--yes` vouches for its being off.

**Tests:** `RemovedNode.*`.

## With no mirrors, and cut off (N6)

Such a host now answers only on [receipts](../decisions/receipts.md), which no node gives for a node or a shard that its config lacks. One that reaches only etcd reads
the config there. `reload` waits 4 s for both.

A host that stays in the group does not take a config while a client has a removed volume open, and serves that client on etcd's receipts. Its files get those writes.
It ends the client once the name is another's, so a reload that brings a removed name back also waits 4 s if a source node is silent.

**Tests:** `test_a_removed_host_that_is_cut_off_takes_no_write`, `RemovedNode.AnswersNothingAfterTheReloadIfItReachesOnlyEtcd`.
