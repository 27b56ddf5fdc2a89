# W13: a copied folder was trusted before it was synced

**How it showed.** After `cp -a`, a start and a power cut, 0.1.0 served zeroes for flushed mail.

**Cause.** A start synced only the files that it made or grew.

**Fix.** A start syncs every volume and its folder. The file `synced` holds its own identity, which a copy does not
share; where it differs, all of the folder is synced first.

**Tests.** `ReadErrors.ACopiedFolderIsSyncedBeforeItIsUsed` and `SoIsACopiedVolumeOutsideIt`.

**Not built.** `syncfs`, which waits for every other user of the file system.

**Cost.** One sync for each volume at a start. The first start on a copy waits until that is on the disk.
