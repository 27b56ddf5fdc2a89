# Local copies were neither verified nor reported (N20, K24)

**Found by** the tester of clients, and by the check of promises.

**How it showed.** A local copy found and mended 20 bad blocks, and `status` and the metrics said 0. `verify` said "equal" beside a rotten local copy.

**Cause.** `Shard::status` gave nothing for a copy of the source site that does not serve, since every reader of `NodeStatus.shards` takes an entry for the owner's.
`verify` compares at a cut, and a local copy is told none.

**Fix.** `NodeStatus.second_copies` has the health of those disks, a promoted site's second copies too. The problems, the totals, the page and the metrics read both lists.
An owner names a cut to its local copy if a command has taken a view of it, and the copy takes its own view before its applier may pass that batch.

**Rejected.** Naming every cut: a batch and a flush for each, also when idle. Counting the local copy as a vote: it was made from the source, so it would
turn "the source is in doubt" into a repair of both standby copies.

**Cost.** `verify` reads a fourth copy, and exits 1 if that is away, or if it or its owner still runs 0.2.0. The scrub's age in `status` waits for local copies too.

**Tests.** `LocalCopyCheck.*`.

**With no standby (K24).** `verify` gave up, so a promoted site's second copies were only scrubbed. It now goes on with the second copy alone, pinned as a local copy is.
No third copy decides then, so a repair needs `--trust-source`. It still exits 1, since the sites were not compared.

A first attempt went on at once whenever the standby was silent, which would fail a run that used to wait for a standby that is starting. Only a promoted site does not wait.
It also took any copy with a store for a second copy, though with `source_copies = 1` nothing feeds that after the rejoin. The owner now says whether it does.

**Tests.** `VerifyAlone.*`.
