# A superseded owner's disk passed as the last one (N334)

**Found by** the tester of the operator's tools. With the link down, a shard was handed over and its heir answered writes. The site was then lost,
and came back with its etcd down or empty. `salvage` exited 0 without the heir's writes, a rejoin carried the old owner's data back, and
`promote --image before-rejoin` served it.

**Cause.** The promotion knew nothing of the handover. The deposed disk asked only etcd and its own peers, and took their silence for a no.
A peer did have the heir's note. But outside a source site, a node with no copy of the shard marks its answers as incomplete, and
`NoteClient` dropped them. So those peers never exposed an old disk at a deposed site either. With both copies up, the longer journal won, which the old owner's unanswered writes can make its own.

**Fix.** Such an answer counts for a question about an earlier epoch. That peer may be down, so by `node/heir_search.h` a deposed disk asks the shard's voters, and the heir's peers. A vote for an heir with a note of later writes makes it
give up its claim for good. Until two voters or both copies have ruled an heir out, it counts as a disk that may be old: salvage puts its
writes in `SHARD.lost-disk` and exits 1, and the carry-back and `promote` refuse.

The first fix also took the disk's own note in etcd for a no. The tester of the later fixes brought the site back with only the old owner and an etcd from before the handover,
and `salvage` again exited 0, in 2 runs of 2. etcd now rules nothing out.

| Option | Why not |
|---|---|
| Trust an etcd that has not gone back | A site that was lost has restarted its etcd, and a restart looks like a backup. |
| Only ask the peers | They may be down, and their silence proves nothing. |
| Only ask the voters | An heir that was voted in may never have served. The old owner's disk is then the last, and would have lost its salvage. |
| Let the other copy say whether it served | The heir is often the host that stays away. |

**Left (N352).** The tester of backlogs then started the heir on an empty disk, with the third voter down. Both copies had answered, so `salvage` called the shard complete, in 2 runs of 2.
The heir's write was gone with its disk. The claim was withdrawn once that voter returned.
Counting a copy with no vote only once the third voter has answered was built, and ends that. But a sound copy can lack its vote too: as third voter of a promoted site of two, it replaces that with one of the new epoch.
Two sound copies would then have waited for a dead third host, and `IsNotRuledOutByAnEtcdFromABackup` failed. So the answer must say whether that node still has its copy, which is left to try.

**Tests.** `UnheardHeir.*`. `IsRuledOutByEtcdAlone` asserted the fault, and gave way to `IsNotRuledOutByAnEtcdFromABackup` and `IsRuledOutByTheOtherCopyOnAnEmptyDisk`.

**Cost.** A deposed host with a local copy that comes back alone exports no `NAME@stale` until its other copy or third voter answers.
If the site was lost amid a handover whose heir never served, the doubt stays, and only `salvage` and what a rejoin sets aside give that disk's writes.
A voter of 0.3.0 shows no vote, so it counts only as a copy that answers.
