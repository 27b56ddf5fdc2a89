# R4f: a deleted `kept` file went unnoticed

**Found** in the redesign's notes. Status said promotable, and `promote --image whole` failed after it had begun the epoch.

**Cause.** The node went on writing to the open file, and the rollback opened it by its name. Only a start looked.

**Fix.** Each second, and before a drill or a rollback, the node compares the open file with the one at its path. If they
differ it copies the open one back. While it cannot, the copy offers no kept cut.

**Test.** `TwoImages.FilesThatAreDeletedWhileOpenArePutBackOrNotOffered`.

**Left.** Damage inside the file is still found only by a start or by its use.

**Cost.** The applier waits while the file is copied.
