# Attacks on the comparer, the mover and local copies

Each was read line by line by someone who did not write it, just before it was merged. Unless a row says so, nothing was run.

| Part | Suspicion | Outcome |
|---|---|---|
| Comparer | The source changes a block to the standby's content during the walk, so an earlier cycle lacks it | Held: marking merges closed cycles into the open one |
| | A remembered digest is stale or torn, or belongs to another level | Held: it is sealed with the tree's entry, which names its content |
| | Content moves from the journal to the tree between two looks | Held: the upper layers are looked at first |
| | A checkpoint reuses a slot during the walk | Held: such a page has no digest, is not remembered, and is asked for again |
| | A doubted volume's zeroes are trusted | Held: a read gives zeroes there too |
| | Unequal sizes, a short last block, marks on both sides | Held |
| Mover | A hole is older than its batch; an extent is owed again during a survey; batches end out of order | Held |
| Verify | A run that has a problem from its start leaves an earlier run's bookmark. If it reports a difference and is interrupted, the next run passes over that. | Found, and fixed by its author |
| | A bookmark has no sizes, so a finished volume that has grown since is skipped whole | The same |
| Local copies | A comparison sends bytes that are not answerable, and the owner crashes | Held: the copy is inexact until the records have passed them |
| | A batch of differences overtakes a batch of records that is being read | It can, but the later records make every byte right |
| | A tail is trimmed under a batch that names it | Held: the next channel carries the records |

Once they were merged, seeds 7000001 to 7000150 passed `--with local-copies swap-standby-disk swap-volume verify`. `verify --quick` came later, and was not read.
