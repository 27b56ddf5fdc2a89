# `restore` served an image that was a whole epoch old

**Found by** [a sweep](seeds-from-71000001.md), as a restore that never ended. The tester of known bugs showed the loss.

**How it showed.** A host was down through a failover, a rejoin and a promotion back. Its successor lost its disk. `restore --yes` served the
sleeper's image of epoch 1 as "the image that was promoted", and the deposed site's good one was overwritten.

**Cause.** An image that ends an epoch has the cut number 0, and `Inquiry::note_copies` did not look at which epoch.

**Fix.** Such an image counts only if it ends the epoch before, and a local copy only if it is exact in this one. The restore then falls back
on the deposed site. That alone left the database withheld, as "no whole image". The last disk of the epoch before is whole, so its databases now go
back to it with `--yes`, and serve.

They stay withheld where that image may be unwanted or unlike the promoted one: after `--at`, `--image whole` or `--image before-rejoin`, if the
promotion withheld a volume of the shard, if the disk was judged old, if its copy has received anything since, or if the rest of the database is elsewhere.

**Elsewhere.** `promote --image before-rejoin` was right: `older_image` takes only the end of the epoch before, and `Deposed::become_standby`
gives a sleeper's image no epoch.

**Cost.** The image has the writes that the failover lost, which other databases lack. The plan says so.

**Test.** `RestoreFromCopies.TheDeposedSiteComesBefore…`, `…NoPromotionTakesTheImageOfACopyThatSlept`, `OldState.ARestorePassesOver…`.
