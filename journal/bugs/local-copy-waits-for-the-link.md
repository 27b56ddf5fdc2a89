# A local copy gets an added volume only as fast as the link

**Who found it.** A second reader saw that a test of `restore` had lost a check. Put back, it failed. The tester of that change then showed it on real processes.

**How it showed.** A reload adopted 16 MiB under a cap of 100 kB/s. Ten seconds later the owner lost its disk and the adopted file. `restore` said that the local copy
"has every write that was answered", and after `attach` most of the volume read as zeroes.

**Cause.** The first copy goes through the journal, and waits for the link's backlog. The local copy follows that journal.

**Fix.** The owner compares such a volume with its local copy, and sends what differs inside the site (`takeover/head_start.h`). A piece that a write has changed
since it was read is left to a further pass, so the copy stays exact and no record waits. The plan of a restore names a volume whose first copy had not ended.

**Rejected.** Letting the first copy ignore the link: its backlog would hold every database's recovery point. An ordinary comparison: until it ends, the copy
is of no use for the shard's other volumes either.

**Cost.** The volume is read, and written to the local copy, twice. It is on one disk for as long as a copy inside the site takes.

**Tests.** `RestoreFromCopies.TheLocalCopyHasAllOfAnAdoptedVolumeBeforeTheStandby`, `test_a_local_copy_need_not_wait_for_the_link`.
