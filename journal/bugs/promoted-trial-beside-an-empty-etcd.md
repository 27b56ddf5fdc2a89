# A promoted trial's folder was taken beside an empty etcd (K16)

**Who found it.** It was [left open](shard-of-another-group-is-promoted.md) for the sake of availability, and the audit of the open bugs challenged that.

**How it showed.** A node started on the folder of a promoted trial under the same authority. etcd was empty, and no other node answered. It took the folder, and would have spread the trial's epoch.

**Cause.** A folder waited only if somebody contradicted it. An etcd that has forgotten contradicts nothing. The same let in the folder of the trial's *deposed* site, whose
epoch fences a source just as well, and a store from before there were stamps, if its epoch was signed or etcd was empty.

**Fix.** A folder or store that holds a promotion waits until etcd lists it, somebody knows that promotion, or the operator makes `trust-this-folder`.
So does one that never had a stamp and holds a committed cut.

**Cost.** A promoted or deposed site whose nodes all restart with neither etcd's data nor the other site needs that file on one node, and answers no command until then.
That can follow `promote --without-etcd`, before the new etcd has run. After a plain power cut etcd lists the folders, so nothing is needed.

**Test.** `test_a_promoted_trials_folder_is_not_taken_beside_an_empty_etcd`.
