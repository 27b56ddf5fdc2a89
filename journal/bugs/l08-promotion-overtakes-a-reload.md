# L8: a promotion overtook a reload, and a write to the new volume vanished

**Found by** the simulator (seed 4214967, on 493d7fa).

**How it showed.** A reload was handing out a config as the standby was promoted. One promoted node took it, served the new volume, and lost its disk
before the config had spread. The restore knew no such volume, so an answered write was gone and nobody named it.

**Cause.** Only the old source's etcd had accepted that config. A node refused it from the other site's nodes, but not from the command, and
did not look again after the steps that it runs on a worker.

**Fix.** A promoted node takes an earlier epoch's config only from its own site, and checks that before and after each step. One that it had stored by then is replaced again. A node that got such a
config just before the promotion puts it in its site's etcd, where only the leader did.

**Tests.** `OvertakenReload.IsRefusedByAPromotedNode` and `…AddsNoVolumeIfTheNodeIsPromotedWhileItTakesIt`.

**Not chosen.** Adding volumes only under a config of the present epoch. A restored shard grows again as it starts, under whatever config the site has.
