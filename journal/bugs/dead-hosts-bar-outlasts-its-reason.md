# A dead host's shard was never handed over (N38)

**Found by** the tester of handovers.

**How it showed.** A volume was removed while its host was dead, or the host died between a promotion and the rejoin. Its other databases stayed down, and `move` refused.

**Cause.** Only the owner renews its bequest, which had one checksum of all volumes, and its bar as a text.

**Fix.** The bequest has a checksum for each volume, and the leader leaves out those that the config has lost. It also says if the rejoin is the bar's only reason, and the leader lifts that one.
An owner that has written such a key asks for its title after a lapse of its lease, before the rejoin too.

**Rejected.** Asking for the title at every start before the rejoin: there is no standby to ask, so a promoted site that has lost a second copy would need `confirm` at each reload.
At a start, the node that gives the word tells of an heir. So the bar stays with `start_unconfirmed`.

**Left.** The key of a dead host that ran 0.2.0, and the bar of a host that died in a switchover that was then cancelled. `restore` brings those back.

**Cost.** 12 bytes in the key for each volume. Before a rejoin, an owner that hung for 3 s and then finds its second copy dead waits for `confirm`.

**Tests.** `DeadHost.*`, `DeadBeforeTheRejoin.*`.

**A second look at `start_unconfirmed`.** An owner that restarts alone cannot tell "no rejoin yet" from "rejoined, handed over, and etcd has gone back". If the leader lifted the bar,
that owner would either serve old data or wait for `confirm`, which the setting exists to avoid. Neither is better than a `restore`, so nothing was changed.

## The rest

There is [no bar before the rejoin](../decisions/promoted-site-hands-over.md) any more. An owner claims its shard at every start, so `start_unconfirmed` needs none either.

A switchover's stop is no bar: the heir inherits it, and `switchover --cancel` ends it there. The heir does not inherit the command's own number, so that run of it promotes nothing.
A cancellation that comes before the heir has started must be repeated. Only the key of a dead host that ran 0.2.0 is left.

**Tests.** `HandoverBeforeTheRejoin.*`, `HandoverAmidASwitchover.*`.
