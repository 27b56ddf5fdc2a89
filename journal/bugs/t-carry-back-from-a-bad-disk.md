# A carry-back trusted an old or a damaged disk

**Found by** the tester of the operator's tools, on 637f221, once for each way to it.

**How it showed.** The old source came back from a backup, and `rejoin` laid that over later writes. Or its volume's file was gone,
and `rejoin` replaced a whole image with marks. It named no block that crossed as a mark. Each exited 0.

**Causes.** Only etcd judged a deposed disk, it was asked once, and silence passed. Nothing looked at what crossed.

**Fixes.** A promoted shard stores how far its image had the old source's journal, and `rejoin` refuses a disk that ends before that.
A deposed shard asks etcd until it answers, and once more before it becomes a standby: with an etcd that started late,
`--image before-rejoin` had served an old disk beside current ones. The check before the commit lists the marks. A mark that names the version which the older image has
is filled in from that. With over 64 KiB of marks in a volume, nothing changes. All that is replaced is set aside.

**Tests.** In `tests/failover/test_withheld_return.py`: `test_a_backup_of_the_old_source_…`, `test_a_damaged_volume_…` and
`test_bad_blocks_are_listed_…`. `Rejoin.AnOldDiskIsJudgedByAnEtcdThatStartsJustBeforeThePromotion`.

**Cost.** One field in a shard's state. A volume with more marks must be copied by hand.

**Left.** A shard that was restored since, or promoted by an earlier version, does not know that place. What is replaced is then only set aside.
An old disk that has since been written past it [is caught now](carry-back-from-a-forked-disk.md).

**Later.** `salvage`, `@stale` and `--image before-rejoin` still went by etcd alone, which may be as old as the disk. A deposed shard now also asks its peers for their
notes, and the promoted site for that place. It waits 0.3 s for them, and goes on asking. With all of them silent or as old, nobody can tell, as in W29.
`Rejoin.AnOldDiskIsJudgedByItsPeersThoughEtcdIsEmpty` and `AnOldDiskIsJudgedByThePromotedSiteThoughAllOfItsOwnIsOld` show it.
That at first let `rejoin` pass over such a disk, where it had refused, as `test_a_backup_of_the_old_source_…` showed. It now refuses for any disk
that was judged old and has a database to carry back.
