# N202: a revoked node that its peers cut off first never heard of it

**Found** by reading. A node ends when it hears that its key is revoked, and the command tells it first. If the command cannot reach it, every other node takes the decree and
hangs up on it. It still reaches etcd, takes its peers for dead, and serves alone for good.

**Fix.** The nodes of its site put the signed decree in etcd, when they take it and whenever they turn that node away. A node reads its own key after each round in which no node of its site answered
(`access/notice_board`). It checks the signature, so a node's key cannot stop another this way.

| Option | Why not |
|---|---|
| End on a peer's refusal | That is not signed, so any node's key could stop every node. |
| The refusal carries the decree | A node that is parted from its peers gets no refusal either. |
| Every node reads the key all the time | One that has a neighbour hears it from there. |

**What is left.** It can answer alone for the seconds until it has read the key. Those writes stay on its disk, and its shards then wait for its new key instead of being handed over.
A site's only node has nobody to write the key. A node that somebody else controls does as it likes: that is K31.

**Tests.** `Group.ANodeThatAllOthersHaveCutOff…` and `AlsoFromAnEtcdThatWasDownAtFirst`.
