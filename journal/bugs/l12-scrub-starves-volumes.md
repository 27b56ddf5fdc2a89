# L12: the scrub never reached later volumes

**How it showed.** With seven volumes and a wall clock sped up so that each stood for 2 TiB, one was still unread after 200 days. Rot there goes
unseen until the other copies have rotted too.

**Cause.** The scrub took the due volume with the lowest id, and a volume was due again after a day. From about 120 GB a volume, the earlier ones
never all rested at once. Its pace was fixed, so 30 TB took 43 days at best. Two more ways to starve, found by reading: a volume whose list of bad
blocks stays full is hurried for ever, and one whose step always fails was chosen again and again.

**Fix.** It takes the volume whose last pass is oldest, which stays the oldest until its pass ends, also after a restart. Its least pace reads all
volumes in a third of the period of 30 days. A volume that has waited half the period gets a quarter of the disk's time, and takes turns with those
that are hurried. One that fails rests for 5 s while the others go on. Past the period, `status` names the shard, and the alert fires.

**Tests.** `Checksums.TheScrubReachesEveryVolumeThoughEachTakesDays`, `Checksums.TheScrubIsAsFastAsItsPeriodNeeds`, `Watching.AScrubThatIsBehindIsAProblem`.

**Not chosen.** A setting for the period: nothing suggests another value. A pace from the bytes in use: only a pass tells those, and the
share of the disk's time already bounds a thin volume's scrub.
