# A move from a stopped node leaves its engine running (N89)

**Found by** the tester of clients, on dd823161.

**How it showed.** With a device mounted and its node stopped, `move --yes` exited 0 and the heir served. The old host's target and devices were still
there 30 s later, with no warning. No answered write was lost.

**Cause.** By reading: `move` releases only the databases of a node that serves, and the mapper hears only from its own node.

**Fix.** While its node is silent, the mapper asks the site's other nodes every 5 s. If one owns a volume's shard and takes its writes, the target is stopped and the device
removed. That covers a handover from a dead or hung node too.

**Rejected.** Refusing the move: it is the way to get the mail back while a host is down, and no command can tell a stopped node from a dead host.

**Left.** The mount's cache is lost, as in a crash. A host that is cut off learns nothing until it is back, and its devices wait.

**Tests.** `Mapping.WithoutItsNodeItGivesUpOnlyWhatAnotherServes`, and the last step of `test_mail_follows_a_move_and_the_loss_of_a_host`.
