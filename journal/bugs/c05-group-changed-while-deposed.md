# A deposed site was asked for what it never had (C5, C6, C7)

**Found by** the testers of the rejoin. The last of them, with an epoch of 0.1.0, by reading.

| It showed as | Cause | Fix |
|---|---|---|
| `salvage` exited 1 for good once the promoted site had added a shard. | It wanted every shard of the config. | It passes over one that the epoch does not name, that the promoted site serves, and of which each of its nodes here says nothing. |
| `--image before-rejoin` withheld a whole database that had gained a volume. | A volume that an image lacks counted as a first copy that had not come. | In this image it is no reason to withhold the rest. The plan names what is withheld. |
| It was refused for a dead host that had been detached, or for a shard added in an epoch of 0.1.0. | It needed every shard that the rejoin waits for. | It needs those of the promoted cut, and any that is starting. The others are withheld unless a node has them. |

**What failed.** At first the dead host's shard went to its blank second copy, and the host's own writes were only set aside when it
returned. It now stays with the node that is silent.

**Tests.** `tests/failover/test_changed_while_deposed.py` and `test_a_shard_that_was_added_after_its_promotion_does_not_bar_the_old_image`.

**Cost.** None.

An epoch of 0.1.0 names few owners, so `salvage` at first still exited 1 there. But that release withheld the volumes of each shard that its cut lacked,
which tells a detached shard from an added one: `AddedSince.AnEpochOfTheFirstReleaseTellsAnAddedShardFromADetachedOne`.
