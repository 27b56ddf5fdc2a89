# R4f: a deleted `kept` file went unnoticed

**Found** in the redesign's notes. Status said promotable, and `promote --image whole` failed after it had begun the epoch.

**Cause.** The node went on writing to the open file, and the rollback opened it by its name. Only a start looked.

**Fix.** Each second, and before a drill or a rollback, the node compares the open file with the one at its path. If they
differ it copies the open one back. While it cannot, the copy offers no kept cut.

**Test.** `TwoImages.FilesThatAreDeletedWhileOpenArePutBackOrNotOffered`.

**Damage inside the file** showed only once a promotion had begun its epoch. The same watch now checks 2 MiB of each layer a second, and a copy
whose layer fails offers no kept cut. `TwoImages.ACopyWhoseFileIsDamaged…` has an unreadable sector. Damage since the last pass, or under the page cache, still shows late.

**Cost.** The applier waits while the file is copied. The scrub reads 2 MiB a second for each kept cut, on the applier's worker.
