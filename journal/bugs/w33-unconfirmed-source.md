# W33: a source that starts with the link down serves, though it may be deposed

**How it showed.** The link was cut, the standby promoted, and the old source regained power. `map` started its Dovecot, which
accepted mail 43 s later. The advice to keep its engines off could not be followed.

**Cause.** Silence passed for evidence: after 5 s without the standby, a shard served.

**The first decision, now reversed.** To a starting node, a promoted standby behind a dead link and a plain outage look the same, and
P4 says that writes never fail because of the link. So it served, and `status` called it unconfirmed. But a site that was down as a whole
is the very case in which somebody promotes, and its clients have had an outage already. P4 now has that exception.

**Fix.** `source::Confirmation` holds one bit for each node and epoch, in memory only: somebody has said that this site is still
the source. No shard serves without it. It comes from the other site, from the operator (`tidemark confirm`, or the orders of a promotion),
or from a node of the same site that has it. So it lasts for as long as the nodes' runs overlap.
`failover.start_unconfirmed` gives the old behaviour. This replaces each shard's own channels to the other site for the epoch.

| Option | Why not |
|---|---|
| Excuse a short absence | A promotion takes about a second. |
| Take any standby node's word | One that was cut off or frozen has missed the promotion. It now reads its etcd first, or else all nodes must answer. |
| Ask only the shard's two peers | With both down, a host would wait though the site had run all along. |
| Ask every node at once | 4,800 handshakes when 60 hosts start together. Each node asks four of each site, and others every 3 s. |
| Excuse a shard that has just been promoted | A node that was down may learn of its promotion from etcd, long after the site was deposed again. |
| Excuse a promoted site that has no standby | `promote --image before-rejoin` deposes it. |

`trust-this-disk` counts as the word for its one shard. It is read only when etcd does not know the disk, and its message says what it vouches for.

**What the first version got wrong.** The simulator showed each.

| Hole | Now |
|---|---|
| Any `enter` order was the operator's word, and `promote` gives one to a source even without `--yes` | Only one that raises the epoch. |
| Answers from before and after a promotion added up to "every node" | Only those of one pass count together. |
| An interrupted promotion then never ended, once its nodes had restarted | The promotion itself gives the word again, with `--yes`. |
| A site got the word, served nothing for want of etcd, and was replaced meanwhile | A word lapses after 10 s, the operator's after a minute, unless a shard serves on it. |

**Tests.** `Confirmation.*`, `DeposedSource.*` and `test_confirm.py`. The audit checks that a deposed site takes no stray write, and sets
`start_unconfirmed` in every other round so that fencing still meets some.

**What is left.** A site in which one node ran on through the promotion, out of every reach, is a running source: P6 has that limit. An operator's
`status` or `confirm` that reaches both sites fences it.

## An etcd that missed the promotion

After `promote --without-etcd`, the old etcd and a node that had missed it came up first, and vouched for the old source.

A promotion takes a copy of every shard, so the word now takes all the copies of one. In a site of three or more, that outlasts any one node.
In a site of two it would not, which is why this was first left open. There `node::EtcdWatch` lets a node speak for the other, if it has
neither stopped nor lacked etcd since it saw that one run. A site that has nothing to promote speaks through any node.

| Option | Why not |
|---|---|
| Trust a node that has seen a commit since its start | It can commit one more cut of what it holds, with the source long dead. |
| Take all nodes but one | In a site of two, that is the stale node. |

**Cost.** If one of two standby nodes is dead, the other restarts, and then the whole source does, it takes `confirm`.

**Tests.** `Confirmation.AnEtcdAndANodeThatBothMissed…` and `NoOneDeadStandbyNode…`.

## N153: an emptied disk and an emptied etcd

**Found by** seed 3279 `--with rollback` on 7dbe6635. The rollback plays no part.

**How it showed.** West was promoted while west-1 was down. Then west-0 came back with an empty disk, and west's etcd was emptied. East restarted,
west-0 confirmed it, and it served. In a site of three, the same two losses confirmed it while both nodes that knew of the promotion were only down.

**Cause.** "A site that has nothing to promote speaks through any node" could not tell a new site from one that had forgotten.

**Fix.** A node that began on an empty disk is no witness until it has heard from the source (`node::NewDisk`), unless its etcd has a commit
and has never been refilled. The source takes such a word only if no shard has ever left a note in its own etcd, which is so at the group's first start.
After a refill, no node speaks for another until commits have gone on for 2 s.

| Option | Why not |
|---|---|
| Call a disk new while it has applied nothing | Tried. West-1 came back and lent west-0 its old image within 6 s, which then passed for a witness. Hence the file `new-disk`. |
| Trust etcd again once the refill has ended | It ends when every node has been heard, and the empty one counts. |
| Trust it after one more commit | The copies can commit what they hold, with the source long dead. |
| Never take an empty disk's word | A group with one standby node would need `confirm` whenever that disk is replaced while the source is down. |
| Count only data or commits as having heard the source | Tried. A node of the first source that owns no shard stayed new, and was no witness after its site had rejoined (seed 98000161). Now its own site's word counts too. |
| A file that says that the disk has heard the source | No disk of an earlier release has it. |

**Cost.** `confirm` is needed if the source restarts as a whole before it has reached a new standby disk, where etcd is empty or refilled too, and no shard has only older disks.
Before the first commit, etcd counts as empty, and after most of its members have restarted it counts as refilled.

A disk that was never replaced counts as new too, if its node restarts while it holds no shard (seed 99000801) or can open none (seed 99000882 `--with moves`).
That is not mended. A stopped shard may open later in the same run and be lent an image, so the file cannot be left out; and a mark that outlived the shards' folders would vouch for an emptied disk.
The source refuses and names `confirm`, which the simulated operator now gives: `Confirmation.IsTheWayOnOnceANode…`.

**With the source's etcd emptied too,** it took the group for new. A disk that has applied anything now shows that it is not (`NorDoTheyIfTheSourcesEtcdWasEmptiedToo`).
A stored config would show that on every node, but the group may accept its first before the standby has saved a beginning, and a first start would then need `confirm`.

**What is left.** An *old* disk beside an emptied etcd looks like one that was only down. So does an empty one beside an etcd that missed a promotion without etcd, and never stopped.
One option is not built: to take no node's word after a refill until it has heard the source. A restart of etcd counts as a refill, so a power cut in both sites would then always need `confirm`.

To do that only after an *emptied* etcd would spare the power cut, but settles nothing. Take a standby that stopped at some moment and lost its etcd, and one that was then promoted, put back to that moment, and lost its etcd.
Every byte that the source can reach is the same. The first is a double fault that must not keep mail down (`AStandbyThatHasLostItsDiskOrItsEtcd…`), and in the second a backup of etcd would still pass.
`KnownBug.AnOldDiskAndAnEmptiedEtcdConfirmNoDeposedSource` shows it.

**Tests.** `Confirmation.AnEmptiedDiskAndAnEmptiedEtcdDoNotUndoAPromotion`, `NorDoTheySpeakForNodesThatKnowOfOne` and `AStandbyThatHasLostItsDiskOrItsEtcd…`.
