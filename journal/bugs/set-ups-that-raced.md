# Set-ups that raced (N131, K71)

**Found by** rehearsals of CI, in which each failed once.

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

## An outage that was too short to close the channel

`test_freeing_what_status_asks_for_is_enough…[24]` freed what `status` asked for, and one shard still had no room. In a loop, 1 run of 28 did so, and the sum ranged from 107 to 152 MiB.

**Cause.** The link was down for about a second, so the channel outlived it. The source sent each write as it came, with no backlog to tell of, and the link delivered them all later.
The test asked while they were still arriving. The standby cannot know of those, any more than of writes that are yet to be made, and asks for more once they have come.

**What failed.** The first guess was that batches which are being unpacked go uncounted. They do, but that is 2 MiB or so here, and counting them changed nothing. A log of each batch showed the cause.

**Fix.** The set-up waits until the channels have closed, so that the writes are a backlog. The sum was then 150 to 152 MiB in 32 runs of 32.

## A copy was stopped before it had stored a commit

`test_a_restore_calls_no_older_image_the_promoted_one` restored an image from before its first write.

**Cause,** by reading. A copy is in step once it hears of a commit, and stores that up to 200 ms later. The set-up stopped it in between, so its last image was an earlier one, which the plan may rightly take.

**Fix.** The set-up waits until the write is in that copy's file, which follows the storing.

## A host was killed before the load had connected

`test_a_detached_host_joins_again_under_load`, among 24 labs on 12 cores: the load ended with `cannot reach volume db000.data`.

**Cause.** The set-up slept for a second after it started the load. A load that cannot reach a volume at its start gives up. Other set-ups sleep too, or do not wait at all.

**Fix.** `Lab.start_load` returns once every database's volumes have a client.

## Three more, with the fixes of format 4

Nobody else has read these changes yet.

| Test | Cause | Change | Runs that then passed |
|---|---|---|---|
| `test_going_back_after_a_repair_serves_what_was_written` | The source compares a trusted copy by itself within seconds, and came before `verify --repair`. | Either may repair, and the file must then hold the right bytes. | 40 of 40 |
| `test_replication_waits_for_a_snapshot_on_a_full_disk…` | It took the snapshot before its writes had crossed. | It waits for them. | 19 of 20 |
| The same | A read of the snapshot failed just after `promote`. By reading, that copy was still changing its role. | It waits until the snapshot can be read. | 60 of 60 |
