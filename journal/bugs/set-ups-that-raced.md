# Two set-ups that raced (N131, K71)

**Found by** a rehearsal of CI, in which each failed once. In both the product did right.

## A site from a backup took the later config

`test_a_site_from_a_backup_is_not_restored_to_its_old_config[True]`: `reload` wanted `--yes` to remove a volume that the site was not to know.

**Cause.** The site comes back in epoch 1, on config 1. The other site has epoch 3 and config 2, and tells of each over a different service.
A node that knows of its promotion refuses that config, which is what the test is about. In that run one node got the config 2 ms before the epoch, and rightly took it.
Of 75 such starts in a loop, 8 went that way, all in one of three runs.

**Fix.** The set-up puts the backup back again if a node's log shows that it took config 2. Three tests share it.

## Release 0.1.0 staged nothing behind a cut that was half shipped

`test_backlog_and_half_filled_staging_open_whole` waited in vain for "the write to cross".

**Cause.** The set-up kills a host, so that no cut completes and the standby must stage what follows. If that host has made a cut but not shipped it, the other shards'
copies hold a cut that may yet be committed. 0.1.0 stages nothing behind such a cut, so its journal fills and the source keeps the rest.
Killing the host amid a large write left such a cut within four tries, and the set-up then stalled with the same message, three times of three. The failed run's logs cannot show that it was so there.

**What failed.** Slow syncs were the first guess. The first forced runs passed, as the large write was itself being staged.

**Fix.** The set-up starts the host and kills it again if the standby holds such a cut.
