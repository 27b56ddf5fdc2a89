# A trial's folder fenced a group whose etcd had only just started

**Who found it.** CI, in one run of `test_a_trial_under_the_same_authority_is_not_taken`. 24 further runs passed.

**How it showed.** A new group's standby node was killed within a second of etcd's start, and got the folder of a promoted trial under the same
authority. It took that folder, and fenced the group's source.

**Cause.** A node lists its folder in etcd as it starts, and tried again only each second. In that second it could lead its site and commit cuts. An empty list
bars no folder. The times in the run's log fit this, and a unit test shows the gap.

**Fix.** The node reaches etcd through `FolderRoll`, which holds its writes until the folder is listed.

**Not chosen.** Doubting every folder that an empty list lacks: after etcd has lost its data, the one node that knows of a promotion would wait, and the site would go on without it.

**Cost.** A node's first write to etcd can take two more round trips. A node that only reads etcd is still listed up to a second late.

**Test.** `FolderOfANode.IsListedBeforeTheNodesFirstWriteToAnEtcdThatStartedLate`.
