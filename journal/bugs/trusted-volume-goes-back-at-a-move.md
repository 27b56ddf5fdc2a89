# A trusted volume went back to its old content at a move

**Who found it.** The tester of the operator's tools.

**How it showed.** An adopted file was replaced, and taken with `trust-volume`. `verify --repair` made the standby equal, and every status was clean.
After a `move`, 255 of 256 blocks read as the old file.

**Cause.** The content changed with no record in the journal, so the local copy stayed current by position. Only the standby's copies were compared.

**Fix.** The store leaves the file `was-trusted`. That starts the comparison again, with the local copy too. The shard is not handed over until the
comparison has ended and its disputes are [settled](settled-dispute-leaves-copies-unequal.md).

**Cost.** After `trust-volume`, a host that dies is not handed over until then. The comparison needs every copy in reach.

**What is left.** `trust-volume` on a copy that does not serve starts no comparison until it does. The runbook gives the steps for those.

**Test.** `test_trusted_volumes.py`.
