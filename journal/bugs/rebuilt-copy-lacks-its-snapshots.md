# Replacing both standby disks in turn ended every snapshot

**Found by** the tester of snapshots, and shown again on 5491986c by the review of known bugs.

**How it showed.** Each disk was replaced while `status` had no problem. Afterwards `snapshot list` was empty.

**Cause.** A rebuilt or returning copy got only the present.

**Fix.** The copies compare their lists, and each [regains](../decisions/regaining-snapshots.md) what it lacks. That also mends a snapshot that a full disk or damage
took from one copy. A first attempt only added the warning `past-on-one-copy`, which now lasts until the copy is whole.

**Points (K22)** were left out at first, and are now [regained too](../decisions/regaining-points.md). `RegainedPoints.*` shows it.

**Cost.** Disk space and traffic inside the site after a rebuild. Both copies must run this release. 0.2.0 takes a regained snapshot for lost.

**Tests.** `Regained.*` in `src/recovery/history/tests/regaining_test.cc`. For lists of changes, `ChangedBlocksSeeds.OutlastTheReplacementOfBothDisksInTurn`.
