# A refused start on an old folder rolled an adopted volume back

**Found by** the tester of the store's fixes, on b2773a7, in 4 of 5 runs. It is the other half of a bug that 36ba713 had mended for blocks of zeroes.

**How it showed.** A node started once on an old copy of its data folder, and was rightly refused. Within seconds all 8,192 blocks of
its adopted volume were the standby's older ones. With the right folder back, answered writes could not be read.

**Cause.** The old folder's checksums called the current file bad, and the mender ran whatever the shard's standing.

**Fix.** Nothing is put back into an adopted file unless the shard serves, receives or is being promoted.

**Test.** `test_a_refused_start_on_an_old_folder_leaves_an_adopted_volume_as_it_is` saw the file change without the fix. Its first
version passed without it, since a link that is merely down can still deliver the writes later. The finder's script is right.

**Cost.** A fenced or stopped shard does not mend an adopted volume.

## W38: its journal, and what a restore keeps

**How it showed.** Reproduced on 637f221. A start on an old folder wrote its intents' pieces into the adopted file, and at a fenced
site all its journal. A `restore` or `rejoin` then kept marks or zeroes in place of the file's later bytes.

**Cause.** A store wrote as soon as it was open, before anyone had judged it. And it reads only through its checksums.

**Fix.** A store that has served, and has anything waiting for an adopted file, applies and checkpoints nothing until it is cleared
or told to be overwritten. Pieces wait in memory. A homecoming that needs room releases it too, as its records go on from the
disk's last. After a verdict of "lost", `Volume::write_raw` keeps every block that fails its checksum (`store/strangers.h`), whoever writes.

**Tests.** `test_an_old_folders_journal_is_not_replayed_into_an_adopted_volume` and
`test_what_an_old_folder_does_not_know_of_an_adopted_volume_is_set_aside` failed on 637f221, in both forms each. `OldFolder.*`.

**Not chosen.** Taking the file as it is, without its checksums: a rejoin that goes by a list of changes would then leave the later
bytes in a standby's image. One scan of the file before a restore: it would outlast the command's patience.

**Cost.** Such a shard gives no salvage while it is fenced. After a restore or a rejoin on a lost disk, writes to adopted volumes
read first, for two passes of the scrub. The superblock has one more field. Nothing was timed.

## A standby's folder, and one that nobody can judge

**How it showed.** A standby's old folder was replayed into the adopted file that had the only image. So was a fenced site's while its etcd
was down, and that of a source whose whole site had gone back while the link was down.

**Fix.** A standby's store is held too, until its site's leader has spoken and it lacks no commit. One that lacks a commit stays held until
someone calls who can bring it up to date, and it mends no adopted file before it is in step. A fenced shard stays held while etcd is silent.
Where the work must go on unjudged, the release is wary: until the replay ends, `Strangers` keeps what it replaces. That is a source that
has not heard its standby (P4), a fenced site whose etcd does not know the shard, a promotion of a copy that is still held, and a copy that
is behind when the source calls.

**Tests.** In `test_overwriting.py`: `test_a_standbys_old_folder_leaves_…` in both forms, `test_an_old_folder_at_a_fenced_site_waits_for_etcd`
and `test_an_old_folder_that_nobody_can_judge_…`. Each lost blocks on `main`. Also `OldFolder.KeepsLaterWritesFromAWaryReplay`.

**Not chosen.** A wary replay at every start: blocks that were written since the checkpoint have no checksum to go by, so each crash would
leave a file. The full doubt: it reads before every write for two passes of the scrub, after each restart in an outage.

**Cost.** A wary replay reads first, and may leave a `.newer` file though the folder was current. With an adopted volume that has records
waiting, a drill or a salvage after a restart waits for etcd. Nothing was timed.

**What this does not cover** is [W29](w29-disk-from-the-last-moment.md): a disk that everyone who answers takes for current.
