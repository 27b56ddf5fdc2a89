# A key that was revoked, or had expired, went on writing (N283, N202, U16)

**Found by** the tester of clients and keys, on real processes. N202 and U16 were read.

| How it showed | Cause | Fix |
|---|---|---|
| `certs revoke` exited with 0 on a machine whose clock was 2 min behind, and the key worked on. With the clock ahead, a later key was refused. | The command's clock dated the revocation, and the issuer's the key. | The date is the latest of the command's clock, the nodes' median, and the births that nodes have seen under that name. A clock that is over 10 s ahead is left out, and the command says what that leaves open, and exits with 1. |
| It exited with 0 while silent nodes still admitted the key. | One node of the site was enough. | It exits with 1 until every node has stored the revocation. |
| A revoked node that the command could not reach might never hear of it, if it had no peer. | Only its peers wrote the notice to etcd. | The command writes it too, and exits with 1 unless the node or etcd has it. |
| A key wrote 70 s after its end. | Only the handshake checked the date. | Each node ends the connections of expired keys once a second. Nodes' own are spared, or a missed renewal would stop mail. |

The tester of the fixes found the other side of that: a key that the slow machine issued next was born before the date, and both commands exited with 0. The command now waits until its own clock has passed the date.
If that is over 10 s away, it revokes, says to set the clock, and exits with 1. No test of the project's shows this.

Refusing to revoke beside a wrong clock was not chosen: a key is revoked in a hurry, and most of that can be done all the same.

**What remains.** A key whose issuer's clock is ahead of every other, and that no running node has seen, is missed if it is revoked within that lead. Only the issuer's folder knows of it.
A revoked node that is cut off answers for the seconds until it reads etcd. A node that has lost the revocation with its disk, and reaches no other, admits the key.

**Cost.** One more round of the nodes. A script must expect exit code 1 while a node is down.

**Tests.** `Group.ARevocationIsDatedByTheNodesClocksAndByTheKeysThatTheyHaveSeen` and `Group.AKeysConnectionEndsWithItsCertificateButANodesDoesNot`. Two tests in `test_roles.py` revoke beside a stopped node, and now demand exit code 1. The command's own notice has no test.
