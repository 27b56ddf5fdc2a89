# W18: a fenced site served and salvaged a disk that was old or empty

**How it showed.** A source node came back on an old or empty disk, and rightly refused. After a promotion it
exported that disk as `VOLUME@stale`, the site's "last image", and `salvage` listed live mail as writes of
zeroes, with exit 0. The cases had stopped showing the first half only because the export had been renamed.

**Cause.** A new epoch cleared the lost mark. What was left of it only kept the disk from being promoted or
carried back.

**Fix.** The state keeps the epoch for which the disk was judged lost. A disk that nobody had judged asks etcd
before it exports, and stores a verdict against it. One with an empty journal that etcd does not know counts as
lost too, as does one that slept through the last epoch. Such a disk exports nothing, and `status` says why.
The verdict may be wrong, and the disk may have writes of its own, so `salvage` still gathers what it holds, as
`SHARD.lost-disk`, and exits 1.

**Tests.** `test_lost_disks.py`. All failed without the fix, but for an emptied disk that starts only after the promotion.

**Cost.** After a restart, a fenced node's exports wait for one answer or failure of etcd. One new field in the
state, and one in the salvage's reply. An old disk that comes back only after the promotion, while its site's etcd
is gone, still cannot be told from the right one.
