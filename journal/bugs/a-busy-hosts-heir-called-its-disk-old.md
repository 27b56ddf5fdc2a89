# A busy host's heir called its own good disk old

**Found by** the tester of limits, in 3 runs of 3. A host was lost with megabytes of writes in flight. Its heir stopped with "a neighbour knows of
writes that it lacks", and only a restore brought the databases back.

**Cause.** Each frame to a mirror says how far the owner's disk is durable. With writes in flight that is past the last whole write in any tail, and so past the seal.
An heir's journal ends with the old owner's incarnation. So `TailRecovery` took the tails in the key for those of its own last run, and their mark for its own disk's.

**Fix.** A disk whose last run was inherited collects no tails. The rule goes by the incarnation, not by the key's state, since a peer may also tell of a tail that was
fenced under the heir's key. By reading, the heir could also put back unanswered writes from beyond the seal of a hung disk. That ends too.

**Test.** `BusyOwner.IsInheritedThoughItsDiskWasAheadOfItsMirrors`.

**Cost.** None. The heir no longer waits up to a second for the old owner's neighbours.
