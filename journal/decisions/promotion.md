# Deciding a promotion once

## The problem

Seeds 84091 and 93752 on `3ee05cb` lost acknowledged writes. `promote --without-etcd` was decided by
its order to the nodes. One node took the order, served, and went away; a second run asked the other
node, which knew nothing, and gave it the same shard in the same epoch. The same could follow a
promotion with etcd whose etcd then died, or one without etcd whose etcd then returned.

## Options

| Option | Verdict |
|---|---|
| Tell the operator to start every node first | What the runbook said. A note is no fix for lost writes. |
| A new epoch number for each attempt | The first attempt's writes are still lost, only more tidily. |
| Paxos among a majority of nodes, only without etcd | Misses a run with etcd followed by one without. |
| The same for every run, with etcd breaking a tie | Refuses a site that is promotable with under half of its nodes. |
| **Paxos whose quorums are made of shards' copies** | Chosen. |

Any promotion needs a copy of every shard, so that is the quorum with etcd: it asks for no node that
was not needed before. A run without etcd must meet every such set, so it also needs all the copies
of one shard. Three nodes can do without one. Two nodes cannot, under any rule: if either could
decide alone, both could. There the operator must name the absent node with `--without-node`.

Textbook Paxos repeats an accepted value for ever. Here that would promote, in a real disaster, the
cut of a switchover that was cancelled months before. So a proposal lapses once commits pass its cut.
One made without etcd lapses only if its owners also answer, since a commit does not contradict it.

A vote counts only from a copy that holds the cut, which leaves out an empty disk and most old ones.
Two gaps remain, each needing a second loss of memory: an old disk that holds the very cut but
predates the vote, and an etcd that is emptied between two runs that share no node.

If an operator overrules a decision with both options, and the old etcd then returns after all, its
notes of the overruled owner's writes make the new owner stop as an old disk. That is safe but
needless; the notes do not carry the ballot.

## Other faults

| Fault | Cause |
|---|---|
| `fenced` with no problem, while salvage found a shard missing | One node's word made the site fenced, and a node in the older epoch was skipped in silence. It is now `fencing`, and named. |
| Seed 1451: a switchover would not rejoin the old source | A node had slept through epoch 2 and owned nothing in epoch 3. Deposed by epoch 4, it spoke for its writes of epoch 1. Salvage would have taken those, in place of the owner's. |
| Seed 88513 on `2eb27f6`: an understated lag | The lag was right and the image was wrong. The source lost power during a comparison, and went on with it against older volumes, so every later cut lacked one write. With only the `resume.cc` part of `3ee05cb`, the seed's log is the same up to the first commit, which then has the write. `Disk.AComparisonIsNotReusedOnceARestartHasRaisedTheBase` pins it. |
| An old disk was called promotable after 700 ms without etcd | A site is now promotable only if some node has heard from etcd or a leader since its start. `promote --without-etcd` still takes it, and says that a later cut may have existed. |

## Wrong guesses

- Seed 88513 was filed under clocks. An idle shard's stale content is a right cut of some earlier
  moment, so the oracle saw only that it was older than claimed.
- Seed 1451 looked like a cancelled switchover's writes. No cancel was involved.
- A standby's reading of etcd at its start looked like a duplicate of `is_informed`. It is not: a
  leader also knows the nodes' records, which a new disk must wait for, but takes up to 1.5 s to be
  elected. A status just after a restart needs only etcd's word, and needs it at once. Both stay.

## Sweeps

10,000 fresh seeds ran with the votes, over four builds, and one failed (322524). A status that was
asked before a promotion without etcd was judged after it, before the oracle had heard of the new
epoch. The oracle then read the old cut from a disk that had gone on to the promoted one. That comes
from the log and a backtrace. By reading, 4c92791 mended it: the oracle reads no disk for an epoch
that any node has left. The seed passes on f0cbeae, but draws another run there.

## An owner that cannot serve

An epoch named one owner for each shard, for good. Until the old source has rejoined, the idle second
copy is the only other holder of the promoted cut, and nothing could use it.

| Found by | What happened |
|---|---|
| Seed 1009527 | A repeated promotion was bound to an earlier proposal, whose owner's journal had been damaged since. |
| Seed 1069498 | A site lost its only disk and its new etcd's record. It came back as the target of epoch 1, the other site was the target of epoch 2, and targets call nobody. A target that is not called now asks. |
| Reading | A history that is destroyed after `promote --at` fails the rollback at every start. |

| Option | Verdict |
|---|---|
| Drop a proposal whose owner lacks the cut | An empty disk cannot say that it never served, so this loses writes in silence. It also misses a loss one second later. |
| Overrule the epoch with a higher ballot | Every shard of the site restarts, and a silent owner may go on serving. |
| A new epoch | The same, and the deposed site's lists of changes no longer fit. |
| `restore` from the second copy | Copies all data to a node, while another holds it already. |
| **The stopped owner durably names its heir** | Chosen. One writer, so no vote; other shards notice nothing. |

A lost history proves that the owner never served, so that move needs no option. A lost disk proves
nothing, so it needs `--without-node`, and is refused while the standby is seen to hold something later.
The owner's node must run, if only on an empty disk.

The first version let a disk that turned up again speak for the epoch's last writes, and the next
switchover refused to finish. Such a disk now notes that it was succeeded.

[The audit](audit.md#the-hand-over-to-a-second-copy) then lost confirmed writes in two ways. So the owner
now revokes the lost disk in etcd before it names an heir, and a silent standby must be given up by name.

## Withholding thousands of volumes

The epoch listed withheld volumes by name, and each superblock stores the epoch in 256 KiB. 8,000 names
of 64 bytes take 528 kB. Their ids, which a config already keeps distinct, take 32 kB, and 131 kB for
the 32,768 volumes that a config may have. A bitmap would be smaller, but means nothing once the
config changes. The list still travels with every commit of that epoch; its cost on a large
standby was not measured.
