# Two mixed images that the journal had left open (U11)

**Found by** the audit of open bugs, by reading.

## A reload joined two databases, and the standby did not know

**How it showed.** With the link down, a reload gave the volumes of two shards one `database`, and exited 0. The standby still took them for two.
If one shard was left behind, a promotion would serve the other alone.

**Cause.** A new volume is refused until the standby must learn of it. A volume that only changes its database already serves, so nothing waited.

**Fix.** `reload` refuses such a file unless every standby copy of those shards answers, and fails if one has not taken it by the end. Before a rejoin there is no standby to ask.

**Not chosen.** Refusing the volumes meanwhile: their clients have them open already, and a reload stops no serving shard.

**Test.** `JoinedDatabases.AreRefusedUntilTheStandbyCanHearOfIt`.

**Cost.** Such a reload needs the link, and those standby nodes.

**Left.** If a copy falls silent during the command, that fails. A second run then finds nothing to join, and only names the silent node.

## `restore-backup --without-standby` beside a stand-in

[An earlier entry feared](backup-restores-a-mix.md) that a stand-in ships half a backup before the standby has heard of the hold. It cannot.
A hold first takes the shard off its mirrors, and its next tails begin past a record that the standby can only get from the owner, with the new layout.
`BackupRestoreWithCopies.*` loses the host at that point, with and without a local copy, and passes on the unchanged code.
