# Four seeds that the oracle judged wrongly (N284)

**Found by** a sweep of 4,000 seeds on 97ac73fe. Each was traced on that commit, and passed there with only the oracle changed.
The sweep's fifth wrong seed was [the product's fault](borrowed-cut-after-a-restart.md).

| Seeds | The oracle said | What happened | The check now | Test |
|---|---|---|---|---|
| 610001702, 610003267 | An old owner answers after the new one has begun. | The node was the shard's only owner. Its first read waited for a lease, and meanwhile the rest of the database moved and ended the read's export name. A late answer is allowed, but a reign's first answer was dated by its arrival. | An heir may not use a name from beside the owner before it. Any request that is sent under an ended name still fails the run. | `TwoHandovers.*` |
| 610002166 | A salvage has content that the shard never had. | A copy was rebuilt elsewhere in mid-rejoin, and strikes then emptied both of its volumes. The oracle read those files raw. | The blocks that a strike hit on that node count as marks, as they do in any other copy. | `DepartedCopy.IsExcusedTheBlock…` |
| 610000099 | A volume is not withheld after its restore. | It was never withheld: only its database's other volume was. It held exactly what a finished rollback had brought. The oracle expected the target of a later rollback, which had ended with "nothing was changed". | Either target passes, and nothing older. | `Oracle.ARollbackThatChangesNothing…` |

Each test also shows that the check still fails on the wrong case.
