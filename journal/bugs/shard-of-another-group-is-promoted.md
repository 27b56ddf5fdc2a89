# One shard's folder from another group was promoted, and the good copy overwritten

**Who found it.** [W5](w05-foreign-folder.md) listed it as not caught. The tester of known bugs showed that it loses data.

**How it showed.** With the source lost, one standby node got a shard's folder from a trial with the same names and more cuts. `promote`
served the trial's data. Eight seconds later the other copy, the only good one, had been overwritten, with no salvage.

**Cause.** Only the data folder and `shards` had stamps, and all inside was believed. The good copy took itself for an ancestor
of the promoted image because its cut had a lower number.

**Fix.**

- Each store has a stamp, with a random id of its data folder. A node checks them all before it acts on any, whatever their role.
  One of another authority is refused. One with another id or with none must be known to etcd or another node by a random id
  of its own. A signed epoch does not count there, since a trial may share the authority, and no shard vouches for another.
- etcd lists the ids of the folders that each node has run on. That catches the whole folder of a trial under the same authority.
- A copy whose cut is of another term than the promoted one sets aside what is overwritten.

**Not chosen.** A random id in the group's first config. Every node must be able to work that config out for itself, and an etcd that goes back
while the group is founded would give one group two ids.

**What the first version broke.** The tester of this fix found that one unreadable store, one bit in the pattern, a `lost+found` or a kill during the first stamping kept a whole node down
(`tests/disks/test_stores_in_doubt.py`). And the node asked etcd while it listened already, so a command just after a start was refused, which `test_confirm.py` showed once.

**Cost.** A start waits up to a second for a silent etcd. A shard's folder that is copied from another node, or from a backup of 0.2.0,
may need `trust-this-folder`. A copy that lagged across a change of the source's leader sets blocks aside without need.

**Stores with no id.** Those of 0.2.0 were all stamped unasked, so a shard that was copied in before the upgrade passed. Each now goes through `Provenance` by itself, once, and a signed epoch does not
outweigh an objection: `test_a_trials_shard_from_before_the_upgrade_is_not_taken`. To demand that somebody knows each would stop a copy that has received nothing yet.

**A silent or empty etcd** let the whole folder of a trial under the same authority pass (K16). Such a folder is now asked about like any other in doubt. A standby's waits until etcd lists it, or someone knows its
committed cut. A promoted one waits if someone denies its promotion. A running node lists its folder again in an emptied etcd.

Making every folder wait was rejected: a source's disk is judged before it serves anyway, and nodes that wait cannot vouch for each other.
The cost is that a standby which restarts as a whole, with neither the source nor its etcd's keys, needs `trust-this-folder` on one node. Nothing tells it from the trial.
`test_a_trials_folder_is_not_taken_while_etcd_cannot_tell` shows both.

**What is left.** A shard with no id passes if nobody who answers contradicts it, as do a folder of 0.1.0 and a promoted trial's beside an empty etcd: a site that was restored from a backup looks just the same.
In each case the other copy keeps the group's data.

To hold a promoted folder until somebody knows it takes one line in `reason_to_hold_unlisted`, and was weighed by reading. After `promote --without-etcd` the manual has the operator start an empty etcd, and the old source is gone.
A site that then restarts has a signed promotion, an empty etcd and nobody to ask, just as the trial has. Its nodes would wait where `status` cannot reach them, in the disaster that the product is for.
Three tests take that path, such as `test_promote_without_etcd_when_it_is_gone`. Either site serves only after `confirm`, or its deposed site's word.

| Option | Why not |
|---|---|
| Hold it only beside an etcd that answers, and is empty | That is the manual's path. And a node that boots before its etcd would still pass. |
| The source refuses an epoch whose parent cut it does not know | An emptied or old disk does not know it either, and must be fenced most of all. |
| A random id of the group in each certificate | Old certificates lack it, and a trial that shares the authority shares that too. |

A stamped folder of another authority is always refused. `test_a_promoted_trials_folder_is_not_taken_beside_an_empty_etcd` in `tests/known_bugs` shows the rest.

**Tests.** In `test_folders.py`: `test_one_shard_of_a_trial_is_not_taken_in_any_role`, `test_a_trial_under_the_same_authority_is_not_taken` and
`test_the_good_copy_outlasts_a_trials_shard_that_was_trusted`.
