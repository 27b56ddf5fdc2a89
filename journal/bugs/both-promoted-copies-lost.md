# With both promoted copies lost, a restore blanked what the deposed site still had

**Found** by reading, and then in the simulator.

**How it showed.** `restore --yes` said that there was no image, and served the shard blank and withheld. The rejoin then overwrote the old source's
databases, which were left only in its `salvage` folder.

**Cause.** A restore took only cuts for images. And a rejoin carried back only what the promotion had withheld.

**Fix.** Both apply only if the lost disk has nothing of this epoch. Once the other site has begun its rejoin, the restore pulls its image from before that, and
withholds it. Before that, a restore goes on only if the rejoin would wait for the shard, and it now marks all that it leaves blank to be carried back.

**Tests.** `Rejoin.AShardThatHasLostBothPromotedCopiesIsRestoredFromTheOldImage` and `HalfCopied.AllOfAShardThatHasLostBothPromotedCopiesIsCarriedBack`.

**Cost.** Two fields in the restore protocol. `rejoin` refuses until `attach` if such a volume's database has another that has served on.
