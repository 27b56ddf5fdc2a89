# One fault in the file of mark keys lost keys, and brought the public one

**Who found it.** The readers of the store's code. It is K3's last place, and two routes of K30.

**How it showed.** In unit tests. A node that could not read `.mark-keys` replaced it, so it forgot the keys of earlier secrets until it met a peer. It also took
format 2's key, which follows from `ca.crt`, and taught it to the whole group for good. One flipped bit did the same. So did a new node whose disk was full at its first start.

**Cause.** There was one file, and every doubt about it counted as format 2.

**Fix.** A spare stands in for a damaged or unreadable file. With no sound spare, a node that may hold marks does not start on a file that it cannot read, and names the way out.
A new node with no room leaves an empty file, which says that it has known only the secret. A missing file is not made from the spare: an operator who deletes it means that.

**Tests.** `KeyRings.DamageToEitherFile…`, `FilesThatCannotBeRead…` and `AFullDiskAtANewNodesFirstStart…`. Two older tests that need a lost file now damage both.

## What is left of K30

A group that ran format 2 still has the public key. A node with no `marks.secret` [no longer brings it](k30-no-secret-brought-the-public-key.md), by the second of these ways with a bound:

| Way | Why not |
|---|---|
| Take the key only if a superblock has `had_bad_blocks` | The history, the backlog and a replaced disk's peers hold marks that no flag tells of. A wrong guess serves a mark as data, which is worse than a refused write. |
| With no secret, a key from the node's own private key | A group may have nearly 4,000 nodes, and 256 keys. One more ends every channel. |
| Refuse to start with no secret | What 0.1.0 stored must open, and its bundles have none. |
| Store a client's cell that looks like a public mark under a secret tag | Every reader of a volume must undo that, and a node of 0.2.0 or a program that reads the file does not. It turns an error into wrong bytes. |

A fifth [was built](../../experiments/open-bugs/random-mark-key.patch): a new node with no secret draws a random key. The known bug's test then passed, and so did `test_a_node_with_a_secret_knows_the_marks_of_a_group_that_had_none`.
It is not kept, for the second row's reason: each node and each replaced disk uses up one of the 256 keys for good. It also does nothing for a group that ran format 2.

What would end it is a flag beside the data, in the journal, staging, the backlog, the link and the history: see [W40](w40-data-like-a-mark.md).
