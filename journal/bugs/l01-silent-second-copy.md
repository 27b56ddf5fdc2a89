# L1: a restore took a silent second copy for none

**Found by** the simulator (seeds 4203706 and 4205234, on 493d7fa), and then shown on real processes.

**How it showed.** During a rejoin, an owner lost its disk while its second copy's node was down. `restore --yes` pulled the deposed
site's image and exited 0. The second copy, which alone had every write since the promotion, was then overwritten: 100 of 100 writes were lost.

**Cause.** The plan waited for a silent second copy only before the rejoin had begun. After that it asked whether one *had answered* with an
image. A stopped copy was not even listed. A node with no copy gave the same error as a dead one, so the plan had an exception that ignored both.

**Fix.** A node now says that it holds no image (`Standing.holds_no_image`). Every other second copy is silent, and a plan that has no
cut from the other site waits for it. The exception is gone.

**What the first fix missed.** A review in the simulator found two more. The standby's first cut came before a second copy that had been fed for long after it, as when
the link fails at that commit: the later of the two is now taken (`SecondCopy.ComesBeforeTheStandbysFirstCutIfItIsLater`). And no status named a stopped second copy,
while the refusal pointed towards an empty disk: both now give its cause.

**The same kind, in other commands.**

- `attach` served the half of a database that it could see, and so gave up its carry-back. It now attaches a database only if all its shards serve.
- `detach` skipped a silent standby whose site was the first source, and said that the group goes on. It now fails.
- `salvage`, `rejoin` and `promote` were read for it. They wait for a silent copy, or name it.

**Tests.** `SecondCopy.IsWaitedForInMidRejoinWhileItsNodeIsDown` and `…WhileItIsStopped`,
`CarryBack.NoPartOfADatabaseIsAttachedWhileAnotherIsSilent`, `Detach.IsNotDoneWhileASiteThatHasRejoinedIsSilent`.

**Not chosen.** Waiting only for a lost shard's copy during a rejoin. That left stopped copies, and the serving shards of a split database.
