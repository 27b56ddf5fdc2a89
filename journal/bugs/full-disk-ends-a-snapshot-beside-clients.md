# N275 and N149: beside clients, a full disk ended snapshots, and a locked one first

**Found by** the tester of backups, on real processes. That any ended was by design.

**How it showed.** At a promoted site, a snapshot that was locked for 30 days ended on both copies, while an older, unlocked one stayed.

**Cause.** The node chose the shard with the most old content, and only then looked at locks.

**Fix.** The choice is gone. In [both roles](../decisions/snapshots-on-a-full-disk.md), only points and expendable snapshots give way. Otherwise writes wait, and `status` says how much space to add or which snapshot to delete.
With a locked one, it no longer offers a deletion that may not be enough as a sure remedy.

**A second route.** A promotion that went back, and had no room to save what it replaced, ended every snapshot or the regained ones. It now waits for the room. This has no test.

**Deleting.** On a disk that another program had filled, `snapshot delete` ended the snapshot and then failed, since the list was stored before anything was freed.
The command now asks again for 10 s (`Deletion.WorksOnDisksThatAnotherProgramHasFilled`). It still fails if the snapshot frees less than the node must leave free.

**What the fix broke.** Writes first waited with two journals free, as a standby does. The tester of the fixes showed that another shard's backlog could take that room, so a dead link stopped writes.
They now wait only below the half journal at which a backlog gives way. Only the tester's script shows that.

**Cost.** Writes wait once less than a quarter of a journal is free. If it is locked, only space helps.

**What remains (U2).** If the source has folded its backlog during the wait, a deletion may free less than the standby needs to stage that. `status` then says how much to add.

**Tests.** `SnapshotBesideClients.*` replaces the test that demanded the old rule. In random runs a full disk no longer excuses a source.
