# One reload removed a locked snapshot's last copies (N274)

**Found by** the tester of clients and keys, on real processes.

**How it showed.** The file gave every standby node a new name. `reload --yes` exited with 0, and the snapshot was gone from the group.

**Cause.** Only a snapshot's holders guarded its last copy, and a reload asks only the nodes of the new file.

**Fix.** While a lock stands, the source refuses to remove a standby node that has a copy of a locked database. `drain` moves the copies with their snapshots, and the node can go after that.

| Option | Why not |
|---|---|
| Ask the running config's nodes too | A holder whose key was revoked first does not answer. |
| Refuse only the loss of all copies at once | Two reloads do the same, before the first new node has regained anything. |

**Cost.** During a lock, a dead standby node must be drained or rebuilt before it is removed. In a site of two that needs a third node, or a new host under the old name.

**Test.** `test_no_reload_removes_a_node_that_has_a_locked_snapshot`.
